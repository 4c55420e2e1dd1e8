# Whom a recovery hears, and which history it keeps

Testers (models) broke `tallow recover` in eight ways that each lost confirmed spends. The command took its world from the disks that it
was there to distrust: its members from one restored log, its history from a count of marks, and its sources from a flag. Each of those is
now one rule, in one file of `crates/roles/admin/src/recover/`.

## Everyone is asked (`known.rs`)

The set of nodes only grows: the roster, `bank.toml`, and the members and enrolled nodes of every view that any answer holds. A removed node is
asked and never waited for. A node that was only enrolled in some view is asked, and does not count as silent, since it may never have had a
bundle. When the set grows, the wait for answers starts again.

`bank.toml` has no ids, and a connection checks the id. The first plan was to refuse, and to tell the operator to fetch a newer `admin/`. But
that folder may be lost with the rest, while the node runs with every record. So the command dials an id that nobody has, and reads the real one
from rustls's complaint. That is only a hint, and the connection that follows checks it.

## The old generation cannot go on (`plan.rs`)

The obvious rule is to fence a majority of the old voters. But empty and old disks do not know who votes, and stores keep no voters. What
holds in every membership, joint or not, is that a quorum spans two zones. So the silent sequencers must all be in one zone. The exception
is the proof that the verdict already uses: voters whose disks are current know the membership, and it cannot change without them. That
covers one of two voters, and a replacement that was never started.

## The history in which most was spent (`histories.rs`)

Between rival *generations* it keeps the one in which the bank runs, as the manual always said.

Between *forks* of one generation, "the one that runs" and "the one that most zones hold" were both considered, and both lose operator-8.
There three restored zones have elected a leader and idled, and one store holds every spend since the backups. We also looked at "most zones,
unless that fork has no spend of its own". Outlines cannot show that, and a single payment on the restored bank would then cost a month.

The forks share their start, so the difference between their books is the difference between what each would let be spent again. It keeps
the greater, and zones only break a tie. That is right even if the richer fork has stores for only some ranges, since the other ranges
come from the other fork either way. The price is that two zones' history can be given up for one store's. The report names both, and who
holds each, before anything is changed.

Marks are now a set. A copy is passed over if another holds all of its marks and more, which disposes of prefixes and of tails that never
committed. Only what remains is compared by value.

## What the simulator had missed

It had no schedule with a sequencer that is listed and has no vote, or with backups that are older than a store. And its judge went by the answers
that the command had received, so a node that was never asked did not count. There are now four more disasters, and one more check: `recover` may not call a
bank healthy while a store that the log does not list knows more.

With the old logic put back, `newcomer` fails at its first seed (`FenceEveryQuorum`), and `older-than-nodes` at its 63rd (`AskEveryoneKnown`). The second
passed 100 seeds at first, since the simulated operator added the lost store again at once, and its mark then stopped the bank. Both counts are from before
every restored bank was held. A held bank has no leader, so the second rule now names a test. `hot-backups` found two faults of the new code in its first 220 seeds.

The judge counts the records that only incomplete stores hold as lost, so it would not find fork-7 or operator-6.

One `older-than-nodes` seed in about 500 starved its clients, which was [keyset-1](bugs/keyset-1-a-gateway-lists-a-lost-keyset.md).
