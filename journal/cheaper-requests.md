# Cheaper requests at the front

## The problem

A status query cost the bank about 66 µs, against a floor near 10, and half of that was the gateway's. The peak has five queries for each payment. We wanted twice the rate of 0.6.0, and **did not show it for queries of five coins.**

All figures are from builds without link-time optimisation, on a virtual machine with IFMA, over loopback, with logs in memory. The machine was so busy that one build's cost moved by half between runs.
So most comparisons ran two or three banks **at the same time on the same cores,** at equal rates. Such ratios mostly repeat to a few percent. But the costs are larger than a full bank's, since each bank pays its fixed costs on fewer requests.

## Where a gateway's time goes

These are percentages, in one profile each, at the ceiling on eight cores, before any change.

| | µs | Kernel | `h2` | Our server and Tokio | Copies and the allocator | JSON | The gateway's logic |
|---|--:|--:|--:|--:|--:|--:|--:|
| One-coin status, HTTP/1.1 | 35 | 59 | | 15 | 6 | 4 | 10 |
| The same, HTTP/2 and TLS | 19 | 8 | 35 | 16 | 21 | 4 | 8 |
| One-coin swap, HTTP/1.1 | 40 | 59 | | 11 | 8 | 7 | 9 |
| The same, in JSON batches of 64 | 10 | 16 | | 5 | 23 | 22 | 18 |

No request crosses threads or takes a lock that another thread holds, and a turn's requests already go to a signer in one message. So there was no hand-off to remove, and the message did not change.

## Idle cores

On eight cores each of three gateways had one thread. In an overload of status queries those threads were about 80% busy, and the bank used only 4.6 cores. With two threads it used 7.1.
One-coin queries over HTTP/1.1 went from 73,000 a second to 140,000, in one pair of runs. So where one node in four is a gateway, the gateways may now use half of the cores.

With five-coin queries, 0.6.0 cleared 71.2, 46.9 and 71.1 thousand a second, and a build with the changes here, but for the mended count of read indexes, 87.2, 87.6 and 82.5, in turns. That is 1.2 times, and the processor time for a query did not fall.
With that count mended, and with other changes to stores and admission, two more pairs gave 68.6 to 93.9 and 102.7 to 110.3. At 100 payments a second the median was 4.5, 4.0, 5.0 ms, against 4.0, 4.1, 3.8 for 0.6.0.
With three banks at the same time it was 5.6, 5.7 and 4.5 ms with two threads, 6.0, 5.8 and 4.4 with one, and 5.2, 5.4 and 4.4 for 0.6.0. So the second thread does not raise it, but something since 0.6.0 may have, and we did not find what.

**Wallet payments pay for the second thread.** At 4,000 a second it added 8 to 15% to the bank's time, with the naps below. At the ceiling two threads wake as often as one did before, so we expect little loss there, but the runs were too noisy to show it.
Threads that take connections only while the others are full would avoid the cost. That needs connections to move between threads, and was not built.

This does not explain the idle cores under wallet payments, where a gateway's thread is about a third busy.

## Naps

A nap used to follow the number of requests on its thread. So two threads woke twice as often as one, and raising the cap from 1 ms to 3 changed nothing, since the cap was seldom reached.
The period is now a tenth of the time that requests have lately taken, up to 2 ms. A thread with eight requests or fewer still takes no nap, so a quiet bank is as it was.

| 4,000 wallet payments a second, one thread | Gateways, µs | Whole bank | Median, ms |
|---|---|---|---|
| By the number of requests | 127, 139, 140 | 763, 808, 810 | 32, 37, 39 |
| By their time | 116, 116, 126 | 737, 764, 763 | 26, 33, 38 |

The second build also had a change to the stores' memtables, so only the gateways' column is the nap's alone.

## Status queries in batches

The small status queries of one message now share a task at the signer: one read index, one read and one decoding, for up to 64 coins. Each query keeps its own state and rules, and leaves the batch with its own outcome.

| Option | |
|---|---|
| The gateway joins queries into one operation | Not built. Joined before admission, networks would no longer take turns. Joined only while nothing waits, batches would stop in an overload. |
| One query over all the coins | Not built. One bad point would restart all the others, and a spent coin would wait for the leader beside an unspent one. |
| **The signer joins the queries' needs** | Kept. No rule is written twice, and gateways admit, cancel and repeat as before. |

A key that no store can read would hold up its whole batch. So a batch whose read takes 250 ms is split, and none forms for the next 5 s.

**The first version gained nothing.** Signers took 2 to 11% less, and sequencers 8 to 15% more. A signer spaces its read indexes once one has served eight tasks, and a batch counted as one. It now counts as its queries.

| 40,000 queries a second, one program with batches off and on | Signers' main threads, µs | Whole bank |
|---|---|---|
| One coin | 16.8 to 14.0, and 15.3 to 15.0 | 67.4 to 61.7, and 61.2 to **65.4** |
| Five coins | 19.6 to 17.2, and 19.0 to 16.5 | 70.8 to 63.0, and 68.5 to 61.8 |

That is about a tenth, with one run of four worse, and these banks were near their limit. We had guessed that the task's bookkeeping was nearly all of the signer's cost, and the commit that added batches says so. It is not.
Most is paid by the second, and the rest is a flat profile of allocations and cache misses for each query and coin. Keys are still hashed one at a time, which is 3% of the signer's main thread.

## HTTP/2 without the library

[A session of our own](../experiments/own-http2/README.md) was on main for a few commits. It was taken out again, since a public port should be parsed by a library that many others use.

| Gateways' µs for a status query over TLS | `h2` | Our own | Ratio |
|---|---|---|---|
| Five coins, 50,000 a second, at the same time | 32.5, 32.3, 35.6 | 22.6, 21.8, 25.5 | 1.40 to 1.48 |
| One coin, 120,000 a second, in turns | 24.5, 26.0, 27.7 | 15.1, 19.1, 20.5 | 1.35 to 1.62 |

In the first row the whole bank gained 1.14 to 1.17. One pair of runs at the ceiling gave 186,000 and 337,000 a second, but the machine was quieter during the second.

We then tried to take the same gain with the library.

| Change | Gateways' time, in two runs | |
|---|---|---|
| Box the states of a late body and a long response, so that a waiting stream's task is small | 1% and 7% less, taking the signers' time as the measure | Kept |
| Skip the read that the library tries again for each request that it hands out | The same | Dropped |

A connection already wrote once in a step, and its headers' values were already built beforehand. Streams without tasks were not tried. Our own session kept a task for each stream, so its gain did not come from there.

## What stands in the way

| Path | Obstacle | Shown by |
|---|---|---|
| HTTP/1.1 | One read and one write on a cold socket, which on loopback also delivers the packet and wakes the client | 59% of the gateway is the kernel's, so removing all else would gain 1.7 |
| HTTP/2 | The library's streams, header maps and copies | Our own session saves 30% of the gateway |
| Signers | A cost by the second, for turns and wake-ups | Their main threads took 0.8 of a core at 45,000 queries a second, 1.3 at 150,000 and 1.6 at 337,000 |
| JSON batches | Each swap is scanned twice, once to find its end | JSON is 22% of the gateway and 3% of the bank, so we left it |

A status response is now also sized by its states, which saves an unspent coin's response one allocation and one copy. That was not timed.
