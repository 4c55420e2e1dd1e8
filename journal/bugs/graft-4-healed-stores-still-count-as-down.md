# graft-4: a dead store that has no range left still blocks an upgrade or a restore

**Found by** a model that tested a bank of real processes. Nothing was lost.

**How it showed.** A store died in each of two zones, and spares took over, so every range had three copies. Each of these was seen once.

- `upgrade` refused, "since that takes two whole zones", and did not say to remove the dead stores.
- After the loss of every disk at `at_risk = 0`, `recover --archive-is-current` called the loss unknown until those two were started on empty disks. It did not say that empty disks would do.

**Cause.** A dead store stays a member. `upgrade` allows members that are down in one zone only, and `recover` takes the operator's word only if every node answers.

**Fix.** `status` calls a node `idle` if it is a store with no range, or a sequencer whose zone votes without it, and `upgrade` passes over those.
`recover` still asks them, since a store without a range follows the log and can know of later spends. It now says that an empty disk will do.

**Test.** `an_upgrade_does_without_stopped_spares_and_nodes_that_were_healed_away`.
