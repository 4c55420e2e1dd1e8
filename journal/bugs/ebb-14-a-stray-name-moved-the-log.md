# ebb-14: after a stray with the log's highest name, the bank archived where no restore looks

- **Found by** a tester (a model), with one byte at `log/999999/999/999`.
- **How it showed.** The next leader wrote `log/1000000/…`, which no listing shows. A restore then freed 20 of 20 spent coins, and `verify-archive` tried every number in the gap.
- **Cause.** The log ended at its highest name, authentic or not.
- **Fix.** It ends at its last authentic object, and any damaged ones that directly follow. `verify-archive` goes by listings, and names at most 1,000 objects of a gap. See [the rule](../names-and-bad-objects.md).
- **Tests.** `a_stray_name_beyond_the_log_is_not_its_end`, `a_gap_of_millions_in_the_log_is_verified_by_its_listings`, and `a_stray_with_the_logs_highest_name_moves_nothing`.
