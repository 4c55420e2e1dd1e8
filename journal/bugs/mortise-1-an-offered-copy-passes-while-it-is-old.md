# mortise-1: an old copy passed for current once it was offered

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** At `at_risk = 0`, copy the bucket, spend 20 coins, and empty the first bucket. Name the copy in `bank.toml`, run `bundles --without archive`, and copy no bundle yet. `verify-archive` exits with 0. Lose every disk: `recover --accept-loss 0` takes the copy, and the 20 coins are unspent. If a leader has had the new bundle, none is.
- **Cause.** `Archive::begin_anew` notes the offer, but only the leader's first object marks the place as arriving. It is older than the fix of [hoist-2](hoist-2-an-emptied-archive-passes-while-it-catches-up.md).
- **How bad.** It misleads: no archive has those spends, and `recover` calls the loss unknown. But the operator is told to delete the earlier archive once `verify-archive` passes.
- **Fix.** The offer marks the place as arriving.
- **Cost.** Until a leader has written there, a restore needs `--skip-damaged-objects` even for a copy that is current. Nothing in the copy shows that it is.
- **Test.** `an_old_copy_that_is_offered_is_refused_until_it_has_caught_up`.
