# The rate within 50 ms

## The problem

Every comparison of 0.5.0 with 0.4.0 had been of ceilings, in runs of 4 s. A bank is bought for the rate that it holds with p99 within 50 ms, and the targets were set in that.

Unless it says otherwise, a figure is from a quiet Zen 3 virtual machine without IFMA, with the bank on 8 cores. Rates are thousands a second.
Its host has other tenants: within three minutes one build's ceiling was 89, 85 and 102, and every role's time moved alike.

## Where we began

These are ceilings of release builds, by `bench/capacity.py`, in three alternated runs of 4 s. Only the new side has an archive.

| | 0.4.0 | 6da1c039 | Ratio of the medians |
|---|---|---|--:|
| One coin | 68.3, 72.6, 74.4 | 81.6, 84.7, 94.1 | 1.17 |
| Over HTTP/2 | 82.7, 93.0, 79.3 | 99.2, 90.5, 114.6 | 1.20 |
| In binary batches of 64 | | 133.6, 121.2, 143.1 | 1.84 |
| Wallet-shaped | 18.3, 20.3, 21.7 | 25.0, 23.4, 25.6 | 1.23 |
| In binary batches of 32 | | 30.8, 28.5, 29.6 | 1.46 |
| Invoices | 7.2, 8.7, 9.0 | 17.1, 19.3, 22.1 | 2.2 |
| Stock wallets' locks | 10.7, 11.6, 13.5 | 19.5, 19.0, 19.8 | 1.7 |
| Status of five coins | 72.1, 86.9, 89.4 | 108.2, 113.8, 105.5 | 1.25 |

## What the profiles left

These are single profiles of 6da1c039 at its ceiling, on a busy Zen 5.

| Gap | The profile | So |
|---|---|---|
| Status, for a target of 2 | The gateways' kernel time is 34% of the bank, and all kernel time 52%. No function of ours is over 1.4%. | The target needs 37% less time, which is nearly four fifths of all that runs outside the kernel. |
| One-coin batches, for 2.5 | Without IFMA the engine alone takes 35 of the 53 µs, and the target allows about 42. | Signers' main threads and gateways together take 8.5 µs. Keeping batches whole could not close the gap even if it made both free. |
| Single swaps, for 1.5 | The same 35 µs, and 24 at the gateway, [over half in the kernel](cold-memory.md) | Only the tail was left to try. |

A signer's main thread is what limits batches on a machine of its own. Its largest item is the allocator, at about a sixth, and the rest is spread over the steps of a task. We changed nothing there.

## Settings for the tail

[experiments/settings](../experiments/settings/README.md) changed one setting every 2 s, in random order, at 82% of the ceiling of a `fast` build. We expected most from short time slices for the event loops,
which since Linux 6.12 lets them interrupt a batch of cryptography. The figures are median µs for a request, from three turns of one second, or two for status.

| Setting | One coin | Wallet | Status | Status p50/p99, ms |
|---|--:|--:|--:|---|
| As it is | 115 | 401 | 75 | 8/38, 7/44, 8/32 |
| Slices of 0.5 ms for event loops | 117 | 402 | 75 | 8/29, 9/30 |
| Slices of 1.5 ms, and niceness 10 for cryptography | 117 | 399 | 75 | 9/29, 9/38 |
| Niceness 19 | 117 | 398 | 74 | 8/39, 8/29 |
| `SCHED_IDLE` for cryptography | 113 | 389 | 75 | 8/39, 10/30 |
| The leader pauses 2 ms between entries | 116 | 398 | 69 | 9/37, 10/36 |
| Convoys of an eighth, for up to 2 ms | 117 | 404 | 73 | 8/32, 8/31 |
| Convoys of a half, for up to 8 ms | 113 | 387 | 76 | 9/29, 11/51 |
| Jobs of 96 outputs, not 256 | 117 | 402 | 75 | 7/24, 9/37 |
| Gateways nap 3 ms, not 1 | 116 | 392 | 72 | 8/28, 10/39 |
| A farther signer only if it gains 16 ms, not 4 | 115 | 395 | 77 | 10/35, 8/26 |
| Decoding before signing | 116 | 399 | 75 | 8/30, 9/34 |

The last column is of the payments beside the queries. **None was kept.** The best gain 2 to 3% for swaps. `SCHED_IDLE` would starve a signer beside any busy process, and longer convoys and the leader's pause both make payments wait.

The trial failed to measure the waits of swaps. We had taken 82% for a rate that the bank would hold. It fell behind, by up to 600 ms for one coin and 175 for wallets, and each setting inherited the queue of the one before.
So the tail at that rate is a lack of capacity, and a small gain in waiting could have gone unseen.

## The archive's cost

One-coin payments, at 848c9eab, with a folder as the bucket, in alternated runs of 5 or 6 s.

| | Without | With |
|---|---|---|
| Ceiling | 89.4, 84.9, 102.1 | 87.8, 100.5, 91.2 |
| µs a payment at 55,000 a second | 120.1, 120.1, 121.6 | 120.2, 120.3, 120.2 |
| p99 there, ms | 18.2, 22.3, 23.6 | 22.0, 22.5, 24.7 |

The medians meet the bounds of 3% and nothing. But ceilings that vary by a fifth cannot show 3%, p99 was higher in each pair, and runs this short hardly include a store's base.

## The baseline and cdk-mintd

| | One coin | Wallet-shaped |
|---|---|---|
| 9f0ed4e (0.1.0), by `bench/held.py` with runs of 10 s: rate and p99 in ms | 12.8: 61, 12.0: 37, 12.0: 50, 12.0: 58, 11.3: 35 | 2.6: ended early, 2.5: 54, 2.3: 60, 2.2: 44, 2.2: 44, and no time for a third |
| cdk-mintd 0.18.3, payments a second while it works off an overload | 536, 617, 609 | 275, 291, 325 |

A compiler was running on two other cores meanwhile. With IFMA the baseline is [far faster](past-measurements.md#against-cdk-mintd).

## The comparison

Release builds of d7ca816a and 56e3d096 took turns under the rules of `bench/held.py`. Each cell is the runs in order, as rate and p99 in ms. A dash is a run that was ended once it could not pass.
Rows without locks ran as `tallow load soak`, which checks signatures on the other cores while it sends.

| | Run, s | 0.4.0 | 56e3d096 |
|---|--:|---|---|
| One coin | 60 | 38.7: 19, 41.0: 23, 43.5: 20 | 58.2: 25, 61.7: 32, 65.4: 33 |
| Wallet-shaped | 60 | 13.2: 35, 14.0: 33, 14.8: 44 | 16.2: 32, 17.2: 35, 18.2: just under 50 |
| Invoices | 60 | 6.0: 35, 6.4: 43, 6.4: 34 | 12.5: 27, 13.3: 37, 14.1: 55, 13.3: 39 |
| Binary batches of 64 | 6 | | 84.7: -, 79.9: -, 75.4: -, 71.1: 71, 67.1: 57, 63.3: 38, 67.1: 37, 71.1: 37 |
| Wallets in batches of 32 | 6 | | 17.5: -, 16.5: -, 15.6: -, 14.7: 55, 13.9: 60, 13.1: 39, 13.9: 37, 14.7: 46 |
| Status, beside one payment for each 100 | 6 | 73.4: 94, 69.2: 48, 69.2: 59, 65.3: 44, 65.3: 69, 61.6: 31 | 85.6: 46, 85.6: 42, 85.6: 65, 80.7: 42 |
| Stock wallets' locks | 6 | 6.4: 38, 6.8: 43, 6.8: 18 | 11.1: 35, 11.7: 28, 12.4: 23 |
| One coin over HTTP/2 | 6 | 50.4: 32, 53.4: 45, 53.4: 44 | 63.6: 30, 67.4: 35, 71.4: 47 |

[The summary](past-measurements.md#release-050-against-040) gives the median and the lowest of the runs that passed. Read them with these faults in mind.

- **The one-coin ratio of 1.50 does not show its target.** Neither side failed a run, and 0.4.0 had more room. Their first rates, like those of wallets, invoices and HTTP/2, came from searches with builds that had no link-time optimisation,
  beside a compiler, and three steps of 6% did not make up for that. Earlier runs of 4 s had 0.4.0 within 50 ms at 49 and 58 on a quiet host. A longer comparison should go on until each side has failed once.
- **Invoices meet 2 by less than one step.** Their ceilings, at 2.2, agree.
- **The host was contended during the runs of 6 s.** Our processors waited 233 s for it in the 17 minutes that held those runs, against 8 s in the 26 minutes before. Batches suffer most, since they are set against single swaps from the quiet time.
  They held only half of their ceiling, and wallets did worse in batches than singly. We do not know how much of that is the host, and how much is that a batch waits for its slowest swap.

| One coin: median and p99 in ms, in alternated runs of 3 s | 0.4.0 | 56e3d096 |
|---|---|---|
| 100 a second | 2.4/3.6, 2.4/3.4, 2.2/3.8 | 2.5/3.6, 2.5/4.0, 2.3/3.4 |
| 20,000 a second | 4.6/8.6, 5.6/10.6, 4.7/8.8 | 4.7/8.1, 5.0/8.3, 4.4/7.8 |

## More cores

These are ceilings of wallet-shaped payments over HTTP/2, in runs of 4 s by turns, with the generator on 8 cores.

| Cores | 56e3d096, the first two rounds on the contended host | µs a payment | Of which cryptography | Generator's busiest thread | An earlier trial, whose other runs we failed to record |
|--:|---|--:|--:|--:|---|
| 8 | 27.8, 21.2, 26.0 | 298 | 199 | 68% | 27.0 |
| 16 | 44.3, 41.6, 42.0 | 364 | 254 | 59% | 50.2, 46.0 |
| 24 | 55.0, 56.5, 56.8 | 386 | 266 | 59% | 67.0, 65.7 |

That is 72% of linear, and 82% in the earlier trial. The bank keeps its cores busy, and the same arithmetic takes a third longer. We infer that the virtual cores share physical ones, which the machine does not show.

## The floors

A coin in and out takes [the engine](shared-doublings.md) 35 µs on this processor, and a lock 4.6. The other terms are from microbenchmarks on a Zen 5, so they are low here: 8.5 to 9 µs for a bare request and reply over HTTP/1.1,
0.47 for a record on one replica, and for internal TLS 2.1 with one coin and 9 with five.

| µs | One coin | Wallet-shaped | Locked | Status of five coins |
|---|--:|--:|--:|--:|
| Single, over HTTP/1.1 | 48 | 207 | 230 | 11 |
| With no socket of its own | 40 | 198 | | |

The manual divides 8 cores by these.
