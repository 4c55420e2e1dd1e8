# relic-11: pooling kept the spends of a zone, but not its remedies

**Found by** a tester of recovery (a model).

**How it showed.** A zone that knew of a new treasury key, a pause and a removed operator was pooled after a recovery. The old key issued, a melt cleared,
and the operator froze a keyset.

**Cause.** Only keysets and payouts were taken from a history that did not follow on from the lead's.

**Fix.** Each history's [safeguards](../../crates/core/protocol/src/recovery/safeguards.rs) are merged toward the stricter side. Sources save them with the bequest, in case the
donor is gone by the next run. A pooled freeze of every epoch covers the lead's later epochs of that seed. The report names each freeze and pause that is in force.

**Turned down.** Merging only what each side changed since they parted. Nobody keeps the view of that moment.

**Cost.** A field of the bequest in format 6. A pause or limit that only one side lifted holds again. The fee and schedule have no stricter side, and stay the lead's.
So does `at_risk`, which belongs to one history's archive.

**Tests.** `every_safeguard_of_a_pooled_history_is_kept_though_its_holder_is_lost_between_two_runs`,
`a_pooled_freeze_of_every_epoch_covers_those_that_the_lead_has_opened_since`
