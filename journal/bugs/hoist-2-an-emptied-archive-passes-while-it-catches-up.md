# hoist-2: an emptied archive passed for complete while it caught up

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Empty the bucket, and run `bundles --without archive` with the same `url`. Let the bucket fail after the leader's first object. `verify-archive` exited with 0, and `recover` took the archive with no flag, though it lacked all 20 spends.
- **Cause.** A new place was refused until it held the entry that named it. A place that keeps its name is not named again.
- **Fix.** None yet.
