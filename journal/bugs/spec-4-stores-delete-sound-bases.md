# spec-4, ark-7, kb-12: stores delete sound bases, and nobody notices

**Found by** testers (models).

**How it showed.** Two pages from a proxy (spec-4), or the stores of a cut-off region (ark-7), took every piece of every base. `status` still called the archive complete.

**Cause.** A store removed any pieces that bore its id and whose manifest a listing lacked. Pruning counted any base that was listed, and nothing read old objects (kb-12).

**Fix.** Only pruning removes objects. It goes by age, in the archive's own generation, once the kept bases have been checked. The stores scrub daily, and damage makes a base due.

**Cost.** The archive is read once a day. A dead draft stays until two newer bases exist.

**Test.** `a_store_removes_no_pieces_for_bearing_its_own_id`, `nothing_is_pruned_in_favour_of_bases_that_have_lost_a_piece`, `damage_that_a_scrub_finds_leaves_the_archive_incomplete_until_a_new_base`, `a_proxys_page_is_neither_a_listing_nor_an_object`.
