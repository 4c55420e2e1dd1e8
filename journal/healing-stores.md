# Stores that restore their copies

## The problem

A dead store was never replaced. With a store and a sequencer dead for 70 s the bank cleared payments, and nothing healed: those
ranges stayed on two copies until a person edited `bank.toml`, opened the vault and ran `tallow apply`. Meanwhile the sequencers kept
log for the dead store, and its peers kept extra files. `status` said which zone could be lost, but not how many failures were left.

## What was chosen

The leader changes the placement, and does nothing else. Stores already knew how to copy a range that they are given, and to delete
one only after seeing that the new holder has it. So healing adds no kind of log entry, no field to the view and no path that deletes.
[Its rules](../crates/roles/sequencer/src/healer/mod.rs) are three.

None of the alternatives below was built. Each was dropped by argument, so none has a figure.

| Question | Chosen | Dropped, and why |
|---|---|---|
| Who decides? | The leader, which already hears every store | A healing process with an operator's certificate would be a fifth role, with its own failures. Stores that decide among themselves would need an agreement that the log already gives. |
| When is a store dead? | When neither the leader nor any store hears it. Stores already sent their partners a bookmark each second. | The leader's own silence alone moves terabytes for one wrong firewall rule. A vote among sequencers needs a new message, and shares their faults. |
| How is a zone's absence told? | The clock runs only while another store of that zone is heard | A share of dead stores past which nothing moves is one more number to tune, and means nothing with two stores. |
| The store returns in mid-copy | The move is finished, and the store becomes the spare | Calling it off saves part of one copy. But a store that is away every eleven minutes would start a copy each time, and stopping that takes a back-off with a memory that survives elections. |
| Who is a spare? | To the leader, any store without a range. `spare = true` only tells `init` and `apply` to give it none. | A flag in the view would change the format, and be wrong the moment that the spare is used. |
| Part of the ranges fit | Nothing moves | Free space changes all the time, so moving what fits would cut ranges into ever smaller pieces. |
| Is the dead store unlisted? | No | That revokes its certificate for good, and it may have the only sound copy of something. |
| The wait | Ten minutes, in sequencers' bundles like `log_budget` | In the log it would need a new entry, for a setting on which sequencers need not agree. |

The leader now finishes every move, an operator's too, since the log does not say who began one.

**Room** is what keeps a store's files within 80% of their size plus the free space. On a disk of its own that is the sizing
rule of 80%. Measuring against the whole disk would have kept every trial bank on a well-filled laptop from healing.

**The count of failures** is arithmetic and no search. A zone can heal k losses if its stores, without the k largest, have room for all
slots. A property test kills stores in every order, and holds the leader to that number. The sum over the zones had no such test at first, and
[was too high](bugs/graft-2-status-overstates-store-failures.md).

## What turned out harder

The healing itself was small. The work was in the commands that assumed that the plan is the truth.

- `apply` took a listed store with no range for one whose arrival had been interrupted, and waited for it. A store that was healed away
  looks just the same in the log, so any later `apply` would have waited ten minutes and failed. The vault now notes which stores an unfinished
  `apply` is waiting for. From another folder, `apply` names the store and goes on.
- `apply` in mid-healing would have called the move off, since the plan gives the spare nothing.
- `rotate seed` waited for every signer, and `upgrade` allowed silent nodes in one zone only. Either would have made a stopped spare a fault.

One rule was wrong at first. A store could take over once its heartbeat had reached the view's version, which was meant to show that it knew
the placement. But epochs change the view too. One seed in 260 had epochs of a second or two that turned just after each heartbeat, and the
move never ended. The leader now notes where the placement itself last changed.

## Figures

The target was three copies again at the disk's or the link's speed, with p99 within 50 ms at half the ceiling. **Both halves are missed.**

`bench/heal.py` ran a whole bank on 8 cores of a quiet AMD EPYC virtual machine without IFMA, built with `--profile fast`. Its ceiling was 22,200 wallet-shaped payments
a second, and it was offered 11,100. A store had 12 million records, or 0.53 GB. The two builds ran by turns. No request failed, and the replicas agreed.

| Copying threads | Copy, MB/s | p99 before, ms | With the store dead | While the spare copies | Longest wait then |
|---|---|---|---|---|---|
| Niceness 10, as today | 187, 184, 176 | 26, 22, 28 | 24, 23, 27 | **88, 86, 93** | 120, 111, 123 |
| Niceness 19 | 213, 155, 173 | 20, 26, 38 | 19, 20, 28 | **70, 79, 93** | 96, 96, 120 |

The guess was that up to sixteen copying threads outweigh the signers' threads on shared cores, and that a lower priority would cure that. It gained
too little to tell from noise, so it was not kept. With the stores on four cores of their own, on a very busy host with IFMA, 6,000 payments a second had p99 of
**78, 44 and 51** ms during the copy, against 24 to 31 before. On that host with shared cores and 12,250 a second, the bank was behind even before the death, and p99 reached 2 s.

The disk wrote 2,300 MB/s, thirteen times the copy's rate, and the link was loopback. [The next section](#copying-on-idle-cores) has the cause.

The chaos scenarios `lose-store` and `one-by-one` passed three times each, with no failed request. In the second, the leader's zone loses its leader and then three
stores, and `status` warns before each spare store is the last and after it.

The simulator ran about 500 seeds with `--heal`: alone, with spare sequencers, an archive or distance, and 12 with each of nine disasters. That is few. One showed [a fault in the writing of bases](bugs/base-1-busy-bases-starve-a-range.md). The check on the last copy
caught a leader and a store that were both broken after 32 seeds.

## Copying on idle cores

**The profile.** On a busy host with IFMA, copying 12 million records took about 10 s of processor: 2.9 s to read them at the two peers, 2.6 s to write them, 3.2 s in the spare's merges and filters, and over 1 s in event loops.
No function stood out but `memmove`, at a seventh of the copying threads. Meanwhile a bank at half of its ceiling leaves only 1.3 to 1.5 of its 8 cores idle, since its batches shrink with the load. So the copy's 24 threads compete with payments, and at niceness 10 they together outweigh the signers' six.

**Our first guess was wrong.** Chunks may grow to 12 MB, which pass through a store's event loop, and we blamed those. Small chunks alone changed nothing.

These variants ran in random order within each of three runs, on a quiet virtual machine without IFMA, at 11,100 payments a second. That was over half of its ceiling, which was not measured, and p99 was 31 to 73 ms with no copy.
A time limit cut off each run's last variant. The rates include up to 1 s of hand-over.

| Variant | p99 while copying, ms | MB/s |
|---|---|---|
| As before | 569, 885 | 181, 159 |
| Chunks sized for 10 ms, not 100 | 549, 877, 1,229 | 131, 165, 118 |
| That, and no 100 ms pause before each piece once all peers have answered | 1,475, 138, 112 | 147, 242, 242 |
| Both, and three pieces at once in place of eight | 432, 383, 174 | 98, 99, 104 |
| Only Linux's idle class, for copies and merges | 71, 76 | 106, 133 |
| Small chunks, no pause, and the idle class | 85, 75 | 99, 110 |

Throttling to 100 MB/s did not protect payments, and the idle class did at the same rate. A thread of any niceness finishes its slice, and its core counts as busy when another thread wakes. One of the idle class gives way at once.

**The idle class can starve,** and a copy must end even at the ceiling. So when its steps take over 0.4 s, the next 30 s of them go to ordinary threads. Small chunks make that time a sign of starvation, and not of size.
With two spinning processes on each core, a copy still ran at 24 MB/s. Merges keep their priority, since a merge is one long job, and a store that starves it stops taking payments.

**The result,** [at half of a measured ceiling](../docs/sequencers.md#how-soon-the-bank-heals), with a second bank on the same disk:

| Run | Payments a second | p99 before, ms | With the store dead | While the spare copies | MB/s |
|---|--:|---|---|---|---|
| 1 | 9,800 | 32, 39 | 26, 33 | **83, 70** | 87, 93 |
| 2 | 9,700 | 29, 25 | 25, 25 | 49, 49 | 107, 116 |
| 3 | 10,300 | 27, 22 | 24, 28 | **75, 65** | 110, 115 |

**Both halves are still missed,** and on shared cores the copy now takes about 1.6 times as long as in the earlier runs, which were not made by turns with these. We kept the change for the first table: a little above half of the ceiling, the old copy held payments for most of a second.
We take the spare's merges and the event loops for what is left of the delay, and have not shown it. Stores on cores of their own were not measured again.
At about 50 MB for each second of processor, the disk's speed would take dozens of cores. Only sending whole runs would reach it, which [was turned down](catching-up.md#filling-the-link) as a second way of copying.

## What is left

- A store that restarts for ever, or is very slow, is heard, so it keeps its ranges.
- Memory is not counted, and stores that share a disk each count all of its free space.
- A spare takes over cold. It has filters but no page cache.
- A spare signer that has crashed cannot be told from one that was stopped.
