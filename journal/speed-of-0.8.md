# The speed of 0.8.0

Release builds of 40842dff and e622cbd6 (0.7.0) took turns on a quiet 32-core AMD EPYC without IFMA, with the bank on 8 cores and the generator of the first on the rest. The fixes that came after 40842dff were not timed.
[The peak on many machines](where-the-time-goes.md#after-the-work-on-speed) is in its own entry.

**On eight busy cores nothing got faster, and the wallet-shaped ceiling was lower in three pairs of three.** The changes moved work between threads and saved packets, which helps only where cores are idle or packets are dear.

## Against the targets

| Target | Result | Entry |
|---|---|---|
| The peak within twice a bare pipeline's waits, and a p99 of 50 ms | Median 1.8 to 2.0 times: met. p99 1.7 to 2.2 times, and 173 to 279 ms: missed. Under the same generator 0.7.0 has 2.2 to 2.5, and 1.8 to 2.2. | [The peak](where-the-time-goes.md#after-the-work-on-speed) |
| Two thirds of the peak's processor time | 97%: missed | [Gateways](what-a-wake-up-costs.md), [links](cost-of-the-links.md) |
| One signer gains 90% of what the engine does from 24 cores | 86%, from 72% at 7c5b8034: missed | [Steps](steps-on-the-computing-threads.md) |
| 45 ms at `at_risk = 0`, with a bucket 20 ms away | 75 to 79 ms, from 145 to 152: missed. An exact fence takes two round trips. | [The archive's writes](at-risk-zero.md) |
| The storm in 20 s, and never later than 0.6.0 | 23 to 27 s: missed. 0.6.0 took 32 to 36, and tied on the worst hosts. | [The storm](storm-on-many-machines.md) |
| Uneven traffic at 1.5 times the rate | 1.03 times: missed | [Bursts](bursts.md) |

## Commands

```sh
run() { python3 bench/capacity.py old=../start/target/release/tallow new=target/release/tallow --dev="--archive=file://{dir}" --seconds 5 --traffic "$@"; }
run "--shape uneven" --within 50 --first-rate 12000     # and wallet from 21000, one-coin from 75000, invoice from 17000
run "--shape wallet" --first-rate 38000
run "--shape wallet --polls 100" --first-rate 230000
run "--shape one-coin" --rate 100 --seconds 3
run "--shape peak --http2" --rate 10000
```

## Every run

Each try is its rate in thousands a second, bold if it passed, with its p99 in ms and its CPU in µs a payment. An *early* try was ended because its median was over 50 ms.
The wallet-shaped search was stopped at its time limit. The host withheld much time from the middle of the one-coin search, and up to 15% from the status runs.

| Traffic | Release | Tries, in order |
|---|---|---|
| Uneven | 0.7.0 | 12.0 (56.6, 569); **10.4** (38.7, 619); **11.0** (35.8, 595); **11.5** (39.4, 573); **12.1** (45.3, 561); **12.7** (49.7, 540); 13.3 (55.8, 522); 12.7 (51.7, 534); **12.1** (46.8, 553); **12.7** (46.3, 540); **13.3** (47.1, 509); 14.0 (51.7, 500); 13.3 (53.8, 510) |
| Uneven | 0.8.0 | **12.0** (45.1, 565); **13.8** (45.1, 493); 15.9 (51.5, 441); 15.1 (52.0, 461); 14.4 (52.5, 474); 13.7 (53.0, 519); 13.1 (51.7, 525); 12.4 (50.7, 558); **11.8** (47.6, 576); **12.4** (45.6, 546); **13.1** (46.6, 529); 13.7 (53.0, 513); **13.1** (48.9, 514) |
| Wallet-shaped | 0.7.0 | **21.0** (38.7, 331); 24.1 (62.0, 306); 23.0 (78.3, 323); 21.9 (early, 355); 20.9 (early, 356); 19.9 (63.2, 362); **18.9** (31.1, 350); **19.9** (41.0, 346); **20.9** (43.0, 326); **21.9** (34.3, 310); **23.0** (35.3, 300); **24.1** (47.4, 291) |
| Wallet-shaped | 0.8.0 | **21.0** (31.0, 332); 24.1 (early, 324); 23.0 (early, 355); 21.9 (early, 360); 20.9 (early, 357); 19.9 (57.6, 360); **18.9** (27.5, 346); **19.9** (41.7, 340); **20.9** (44.3, 329); **21.9** (43.3, 315); **23.0** (34.6, 301); 24.1 (62.0, 304) |
| One-coin | 0.7.0 | **75.0** (42.0, 95); 86.2 (early, 88); 82.1 (64.0, 86); **78.2** (47.4, 92); 82.1 (69.6, 89); 78.2 (early, 128); 74.5 (early, 132); 71.0 (early, 107); **67.6** (31.7, 96); **71.0** (33.8, 92); **74.5** (47.4, 90); 78.2 (54.5, 86) |
| One-coin | 0.8.0 | **75.0** (42.5, 94); 86.2 (early, 86); 82.1 (early, 92); **78.2** (46.6, 90); 82.1 (early, 121); 78.2 (early, 129); 74.5 (early, 129); 71.0 (64.5, 94); **67.6** (44.5, 95); **71.0** (33.0, 92); 74.5 (63.2, 92); **71.0** (44.0, 94) |
| Invoices | 0.7.0 | **17.0** (41.2, 386); 19.6 (50.2, 354); **18.6** (41.2, 376); 19.6 (71.7, 372); **18.6** (29.1, 370); **19.6** (31.7, 359); **20.5** (45.3, 352); 21.6 (60.9, 343) |
| Invoices | 0.8.0 | **17.0** (38.7, 381); 19.6 (59.9, 363); **18.6** (42.5, 377); **19.6** (42.2, 364); **20.5** (38.7, 346); 21.6 (80.4, 342); **20.5** (40.2, 348); 21.6 (70.1, 349) |

| Three runs, by turns | 0.7.0 | 0.8.0 |
|---|---|---|
| Wallet-shaped ceiling, thousands a second | 31.2, 30.3, 29.1 | 27.1, 27.9, 23.2 |
| Its CPU in µs: signers | 184, 190, 191 | 212, 205, 240 |
| Gateways | 32, 33, 34 | 37, 36, 42 |
| Stores and sequencers | 34, 34, 37 | 41, 41, 46 |
| Status ceiling, thousands a second | 158.5, 130.6, 155.2 | 154.9, 150.9, 137.5 |
| A quiet bank's median, ms | 2.8, 2.8, 2.2 | 2.8, 2.4, 2.2 |
| The peak's mix at 10,000 a second: median, ms | 14.5, 15.9, 22.5 | 20.5, 29.7, 20.6 |
| Its p99 | 29, 41, 45 | 38, 62, 41 |
| Its CPU, µs | 692, 700, 689 | 708, 708, 690 |
| One signer on 8 cores, thousands a second | 32.3, 36.8, 33.4 | 34.6, 35.5, 42.1 |
| On 24 | 64.3, 57.0, 59.3 | No result, probably because the script's time limit came first |

**The lower ceiling is not traced.** Every role was dearer by about the same share, which is how a busy host looks, and at equal rates below the ceiling the two releases cost the same. But it fell on the new release three times, so a regression under overload is not ruled out.
The peak's mix also waited longer in two pairs of three.
