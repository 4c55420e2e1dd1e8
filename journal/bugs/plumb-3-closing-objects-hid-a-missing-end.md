# plumb-3: a recovery's own objects hid that the end of the archived log was missing

**Found by** the last check of 0.7.0. It is fixed. It lost spends, and needed both a bucket that lost its last objects and the loss of the region.

**How it showed.** The log's last 16 objects were deleted, and a scrub's mark still named the first of them. `verify-archive` said so. But `recover --accept-loss 0` exited with 0, and 1,627 spent serials read unspent.
With one more object deleted, the first run refused and the second went on.

**Cause.** [crypt-2](crypt-2-a-log-without-its-end-passed-for-whole.md)'s rule compared the names of bases and scrubs with the log's last number. Each try at a recovery closes the archive with one more object, so enough tries passed any such name.
That fix allowed for one closing object and only for bases, and its test excused the case that remained.

**Fix.** The names are compared with the last object before all closings. A store no longer begins a scrub at a closing object, so no honest mark names one.

**Test.** `a_log_is_not_whole_if_a_base_a_draft_or_a_scrub_shows_that_it_went_further` now closes the archive six times, and excuses nothing.
