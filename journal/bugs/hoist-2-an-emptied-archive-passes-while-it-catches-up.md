# hoist-2: an emptied archive passed for complete while it caught up

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Empty the bucket, and run `bundles --without archive` with the same `url`. Let the bucket fail after the leader's first object. `verify-archive` exited with 0, and `recover` took the archive with no flag, though it lacked all 20 spends.
- **Cause.** A new place was refused until it held the entry that named it. A place that keeps its name is not named again.
- **Fix.** A place that was offered or reserved is also refused until one object has reached the end of the leader's log.
- **Cost.** It caused [mortise-2](mortise-2-spends-clear-on-a-refused-object.md). After a power cut while it catches up, `recover --disks-are-current` needs `--without archive`.
- **Second fix.** That left a first archive which a leader begins without `apply`, since there the same mark meant [attic-6](attic-6-stale-bundle-restarts-archive.md). Now that bundles have a stamp, every place is refused until one object has reached the log's end.
  A bank that has spent nothing is exempt. Without that, a power cut between a new bank's first two objects made `recover --disks-are-current` refuse, as a test on a busy machine showed.
- **Tests.** `an_emptied_archive_is_refused_until_it_has_caught_up`, `a_first_archive_is_refused_until_it_has_caught_up`.
