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
[The code](../experiments/beat) has a pause that grows with the rate. It may pay where sequencers are the limit, which was not measured.

Sending claims to all three sequencers, [which would spare the leader's link a third](tail.md#the-ledger), was not built. It sends the same bytes in all and more messages, so it can gain only where that link is full.
