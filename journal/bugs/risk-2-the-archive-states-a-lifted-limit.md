# risk-2: the archive went on stating a limit that had been lifted

- **Found by** a model, [by reading](../changed-tests-for-0.5.md#a-third-reading). No release has it.
- **How it showed.** An operator lifted `at_risk` during a backlog, and the leader died after one more object. Its heir committed without bound, while the archive
  still stated the old limit. So a restore understated its loss, and the archive could vouch for old disks.
- **Cause.** An object that ends short of the log has no books, and repeated the limit of the one before. It ends short at 4 MiB, or sooner if entries must be loaded from disk.
- **Fix.** Such an object states no limit if any of its entries sets `at_risk`.
- **Cost.** After a change of the limit, payments under the new one wait until the backlog is shipped, and a power cut in that time needs an operator.
- **Test.** `a_limit_that_is_lifted_amid_a_backlog_is_no_longer_stated_by_the_archive`.
