# relic-10: a recovery from an older folder killed the coins of a new seed

**Found by** a tester of recovery (a model).

**How it showed.** The seed was rotated after the backups. An operator with an older folder accepted the loss, and the new keyset's coins got a final 12001.

**Cause.** Keysets are learnt only from views, and a signer forgets its view when it restarts. Nothing compared the signers' seeds with the result.

**Fix.** Before an unknown loss, `recover` refuses a signer's seed that is newer than every seed of the view. `--without SEED` gives it up.

**Turned down.** Deriving the keysets from the seed. Their ids also cover the second of the rotation and the terms of that time, which only a view has.

**Cost.** After an interrupted `rotate seed`, such a recovery needs that flag until another rotation has finished.

**What remains of kb-24.** A freeze, revocation or seed that no node and no folder in reach has is still lost. `recover` then gets exactly the answers that
it would get if the change had never been made, so it cannot keep it. It tells the operator to repeat recent changes. The expired keyset of kb-24 is relic-5.

**Test.** `a_recovery_from_an_older_folder_stops_at_a_seed_that_only_the_signers_have`. The tester's script gives the older folder no vault, which a recovery
now needs, so it no longer reaches the bug. The test gives it one.
