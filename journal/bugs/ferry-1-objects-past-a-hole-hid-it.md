# ferry-1, ferry-2: objects past a hole hid it, and their removal could make another

**Found by** a tester, a model, in [the overlap of the leader's writes](../at-risk-zero.md). No release had either.

**How it showed.** At `at_risk = 0` under load, the bucket lost its last object.

- ferry-1: the leader was killed 0.2 s later, or the bucket gave 503 for 3 s. The log went on past the hole, and `status` called the archive complete. A restore refused it, or with `--skip-damaged-objects` let answered spends clear again.
- ferry-2: the leader withdrew what it had put past the hole, and wrote those names again. A removal whose first try landed 3 s late then took a confirmed object.

**Cause.** `Archive::tip` checks the log's last link, and pruning kept the object that it leads to. Both assumed that at most one object stands past a hole, and neither said so.
The overlap allowed three, and made up for that by having the leader remove them, which takes a live leader and a working bucket. The tester also saw it with no second fault, 70 ms from the bucket: the leader went on creating while it withdrew.

**Fix.** One rule, `LINKS_CHECKED`: no chain goes on for more than four objects past a lost end. A writer has at most three unconfirmed, and a recovery that chases it adds one. `tip` checks four links, and pruning keeps what they lead to.
Whoever finds one broken begins a new chain, as in 0.7.0. The withdrawal is deleted, so only pruning removes objects of the log.

| Option | Verdict |
|---|---|
| Look before each create again | It gives back a round trip of each write, and still left a hole one time in three. |
| Check further back, and also withdraw | It keeps ferry-2. A folder has no conditional removal. |
| Check three links | It misses the closing object of a recovery that has followed the leader by reads. |
| Fill the hole with the same bytes | Only the leader that wrote them could, and an object that is created again can vouch for a paused writer. |
| **Check four links** | Chosen. |

**Costs.** Payments wait no longer than before.

- A bucket that loses its end while payments wait for it now nearly always gets a gap, where 0.7.0 got one in about a third of cases. Unless the leader's log goes back to the bank's start, the archive is then incomplete, with an alarm, until the stores have written new bases. `verify-archive` lists the hole until it is pruned.
- Each look for the log's end reads four whole objects side by side, where it read one header. That was not timed.
- Release 0.7.0 pruned up to the object before the older base. By reasoning, if its log ends within three objects of that base, the next leader begins a chain that it does not need.

**Tests.** `no_chain_goes_on_past_a_hole_that_unconfirmed_objects_cover`, `pruning_leaves_no_hole_that_ends_the_chain`, and `a_restore_gets_every_payment_after_a_bucket_has_gone_back_under_a_busy_leader`.
The last replaces a test that demanded no hole at all, which only the withdrawal gave. It demands every key of a restore, and adds a bucket that fails while the leader finds out.

**Why the checks missed it.** [The model](../../experiments/append/README.md) excused a hole while its writer had writes under way, and its writers never died. It now excuses only a hole that the next writer would see, and finds the bug in five steps. The new rule holds there for a roll-back, also with a create that lands late. The search that adds a recovery did not finish.
The simulator loses the log's end too, but then asks nothing of the archive's soundness. That is still so.

**Found on the way.** A recovery's chase gave up if exactly four objects were new, and had to list the log again. An extra read in a first version of the fix moved an existing test into that case.
That version also took rot in any of the four objects for a hole, so a bank that was restored past such rot raised an alarm. Rot past the first link is still left to the scrubs.
