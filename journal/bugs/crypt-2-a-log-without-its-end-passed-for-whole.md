# crypt-2: a log that lacked its end passed for whole, though bases showed that it went further

**Found by** a tester (a model), who deleted the log's last 497 objects and left the bases that were begun after two of them.

**How it showed.** `verify-archive` exited with 0, and `recover --archive-is-current` went on. 1,141 spent coins then read unspent.

**Cause.** The end of the log was found by listing the log alone. A base whose object was absent was passed over in silence.

**Fix.** `archive/src/end.rs` also lists bases, drafts and the marks of scrubs. One that names a later object, and no earlier log time than the last object's, makes the next object count as missing.
Objects after the newest such name can still vanish unseen, as can everything after a clean rollback.

**Test.** `a_log_is_not_whole_if_a_base_a_draft_or_a_scrub_shows_that_it_went_further` in `tallow-archive`.
