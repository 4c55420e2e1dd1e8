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

The disk wrote 2,300 MB/s, thirteen times the copy's rate, and the link was loopback. A copy takes its records apart and builds runs and filters anew, so the
processor is the likely limit, but it was not profiled. Next to try: copy fewer pieces at once while look-ups wait, and send whole runs.

The chaos scenarios `lose-store` and `one-by-one` passed three times each, with no failed request. In the second, the leader's zone loses its leader and then three
stores, and `status` warns before each spare store is the last and after it.

The simulator ran about 500 seeds with `--heal`: alone, with spare sequencers, an archive or distance, and 12 with each of nine disasters. That is few. One showed [a fault in the writing of bases](bugs/base-1-busy-bases-starve-a-range.md). The check on the last copy
caught a leader and a store that were both broken after 32 seeds.

## What is left

- A store that restarts for ever, or is very slow, is heard, so it keeps its ranges.
- Memory is not counted, and stores that share a disk each count all of its free space.
- A spare takes over cold. It has filters but no page cache.
- A spare signer that has crashed cannot be told from one that was stopped.
