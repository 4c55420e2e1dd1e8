# The leader's beat

**The problem.** The three sequencers use 14 to 22 µs for a five-coin payment at the ceiling, and their bytes explain about 4.

**Where it goes.** In `ledger-bench`, with no other role at work, they use 4.5 µs at 39,000 such claims a second. So the work for each claim is near its floor. In a whole bank at 8,000 a second, on a busy machine, there were 300 entries a second,
and each cost about 1.8 ms in all: a third in the threads that sync, and the rest in about eight turns. The largest single cost was switching threads, at 13%. Nothing of ours had over 4%.

**The options** are ways to have fewer entries. We ran 20,000 wallet-shaped payments a second on 16 cores without IFMA, three times each in turn, with `--profile fast`.

| | Sequencers, µs a payment | The whole bank | Median, ms | p99 |
|---|---|---|---|---|
| As it is | 58, 63, 55 | 596, 609, 559 | 22, 23, 21 | 38, 39, 46 |
| The leader appends every 4 ms | 37, 33, 33 | 567, 521, 516 | 28, 26, 26 | 65, 65, 59 |
| It appends, and each signer sends, every 2 ms | 51, 42, 54 | 606, 522, 603 | 25, 22, 24 | 42, 39, 46 |

**The choice is no beat.** One of 4 ms saves two fifths of the sequencers' time and about 8% of the bank's. But it adds 4 ms to the median, and takes p99 past 50 ms, which is the measure of the bank's rate.
[A later trial](back-end.md#fewer-entries) doubts this result, and the leader now pauses for as long as busy signers allow.

Sending claims to all three sequencers, [which would spare the leader's link a third](tail.md#the-ledger), was not built. It sends the same bytes in all and more messages, so it can gain only where that link is full.

## Fewer messages, without a pause

A sequencer's profile is flat, so its cost is in being woken. Of about thirteen messages for each entry, four only tell followers of its commit. We tried [two ways](../experiments/fewer-messages) to save some that delay no payment.
These are 40,000 one-coin payments a second on eight cores without IFMA, three times each in turn.

| | Sequencers, µs a payment | The whole bank | p99, ms |
|---|---|---|---|
| **As it is** | 34.4, 33.8, 34.5 | 171, 169, 167 | 35, 20, 17 |
| A commit is told in the next append | 33.5, 33.4, 31.6 | 167, 167, 167 | 17, 19, 20 |
| Claims wait while the leader's own write is under way | 32.8, 33.2, 32.8 | 165, 166, 163 | 20, 19, 20 |

Neither was kept. The gains are 2% of the bank at most, and both give way to status queries, which a real bank always has. The cost is also elastic: at the ceiling of 54,500, in one run, batches had grown and sequencers took 14 µs.

**The tail is not the log's.** In one run at 48,000 a second on that quiet machine, each second's p99 was 21 to 38 ms. The slowest 1% spent 4 ms of their 30 on the way to the leader and committing, and 20 at the signers' threads.

The question for several machines is whether the leader's link is full at a million claims a second, which is 240 MB/s in and out. `bench/across.py` runs the ledger alone. Only if it is would sending claims to all three be worth its extra messages.
