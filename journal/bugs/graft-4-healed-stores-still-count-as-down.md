# graft-4: a dead store that has no range left still blocks an upgrade or a restore

**Found by** a model that tested a bank of real processes. It is open, and nothing is lost.

**How it showed.** A store died in each of two zones, and spares took over, so every range had three copies. Each of these was seen once.

- `upgrade` refused, "since that takes two whole zones", and did not say to remove the dead stores.
- After the loss of every disk at `at_risk = 0`, `recover --archive-is-current` called the loss unknown until those two were started on empty disks. It did not say that empty disks would do.

**Cause.** A dead store stays a member. `upgrade` allows members that are down in one zone only, and `recover` takes the operator's word only if every node answers.

**A fix** would have `upgrade` pass over stores that have no range. `recover` may be right to ask, since such a store's disk can still know of spends, but should name the remedy.

**No test yet.**
