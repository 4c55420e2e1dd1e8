# The speed of 0.7.0

We timed release builds of three commits against release 0.6.0, which is `f9ea6dea`: first [`91898059`](#the-earlier-commit), then [`361843d4`](#the-later-commit), after the work on
[arithmetic](cheaper-arithmetic.md) and on [waits](waits-near-the-ceiling.md), and last [`b3388f6f`](#the-release). Each is called 0.7.0 in its own section. The few fixes that came after the last were not timed.

## The release

**Every rate misses the target of 1.5 times.** [The manual](../docs/performance.md#on-eight-cores) has the table. Status queries reach 1.49, with pairs of 1.65, 1.49 and 1.43, and uneven traffic 1.27. The other ranges overlap.
No change since `361843d4` was meant to make a request cheaper.

The search was mended first: no try counts twice, and both releases run until both have their results. The machine was of the same kind, without IFMA, but its host was slower and less steady.
A wallet-shaped payment's arithmetic took 189 to 241 µs at the ceiling in 0.6.0, where it had taken 185 to 198. So most rates of both releases are lower than in the next section.

- **The wallet-shaped search was stopped at its time limit,** after 39 tries. Release 0.6.0 then had two results of the three that we wanted, since its staircase followed the host up for eight tries and down for eight.
- The host withheld up to 11% of the time from the last status run of 0.7.0, up to 5% from tries of uneven traffic, and up to 10% from tries of invoices.
- The one-coin search ended while 0.7.0 was still rising, since the host had just got faster. By the highest rate that passed, the ratios are 1.15 for one coin, 1.04 for wallets, 1.26 for invoices and 1.26 for uneven traffic.
- With uneven traffic, 0.6.0 had a p99 near 50 ms at any rate from 7,100 to 9,500, so small differences in its waits move that ratio far.

```sh
run() { python3 bench/capacity.py old=../start/target/release/tallow new=target/release/tallow --dev="--archive=file://{dir}" --seconds 5 "$@"; }
run --traffic "--shape wallet --polls 100" --first-rate 230000 --traffic "--shape wallet" --first-rate 38000
run --traffic "--shape one-coin" --rate 100 --seconds 3
run --within 50 --traffic "--shape wallet" --first-rate 20000
run --within 50 --traffic "--shape uneven" --first-rate 12000
run --within 50 --traffic "--shape one-coin" --first-rate 75000
run --within 50 --traffic "--shape invoice" --first-rate 16000
```

### The release's runs

Each try is its rate in thousands a second, bold if it passed, with its p99 in ms and its CPU in µs a payment. An *early* try was ended because its median was over 50 ms.

| Traffic | Release | Tries, in order |
|---|---|---|
| Wallet-shaped | 0.6.0 | 20.0 (early, 367); 17.4 (56.6, 394); **15.1** (38.1, 431); **15.9** (32.0, 407); **16.7** (43.3, 394); **17.5** (46.6, 381); **18.4** (34.3, 358); **19.3** (43.0, 355); **20.3** (41.7, 341); **21.3** (46.6, 338); 22.3 (80.9, 332); 21.3 (162.8, 356); 20.3 (61.7, 364); 19.3 (early, 393); 18.4 (early, 406); 17.5 (99.8, 407); 16.7 (68.6, 416); 15.9 (68.6, 430); **15.1** (33.3, 428); **15.9** (42.0, 419) |
| Wallet-shaped | 0.7.0 | 20.0 (72.7, 352); **17.4** (38.1, 380); **18.3** (33.8, 351); 19.2 (50.4, 357); **18.3** (42.5, 359); **19.2** (34.3, 348); **20.1** (28.0, 323); **21.1** (30.1, 320); **22.2** (42.2, 310); 23.3 (67.1, 303); 22.2 (53.2, 321); **21.1** (48.4, 346); 22.2 (110.6, 337); 21.1 (early, 346); 20.1 (86.0, 355); 19.2 (80.4, 366); 18.3 (61.4, 363); **17.4** (39.4, 379); **18.3** (49.9, 366) |
| Uneven | 0.6.0 | 12.0 (82.9, 593); 10.4 (63.5, 655); **9.1** (49.7, 729); 9.5 (50.2, 702); 9.1 (50.7, 734); 8.6 (50.4, 786); 8.2 (71.2, 746); 7.8 (53.0, 829); 7.5 (50.4, 866); **7.1** (47.6, 895); **7.5** (49.4, 872); **7.8** (48.6, 833); 8.2 (51.5, 806) |
| Uneven | 0.7.0 | 12.0 (58.4, 565); **10.4** (45.1, 620); **11.0** (47.9, 589); **11.5** (49.7, 560); 12.1 (55.6, 559); 11.5 (73.2, 581); 11.0 (69.6, 590); 10.4 (57.9, 621); 9.9 (52.5, 646); **9.5** (49.2, 680); **9.9** (47.1, 639); 10.4 (53.0, 617); **9.9** (49.7, 640) |
| One-coin | 0.6.0 | 75.0 (early, 98); 65.2 (72.2, 104); **56.7** (47.9, 116); 59.5 (53.8, 112); **56.7** (42.2, 114); **59.5** (42.0, 107); **62.5** (36.9, 103); **65.6** (37.6, 99); **68.9** (39.7, 95); 72.4 (63.7, 99) |
| One-coin | 0.7.0 | 75.0 (early, 97); **65.2** (49.7, 104); 68.5 (57.3, 100); **65.2** (41.2, 101); **68.5** (46.6, 98); 71.9 (51.7, 95); **68.5** (22.3, 94); **71.9** (31.9, 93); **75.5** (37.4, 90); **79.3** (36.1, 88) |
| Invoices | 0.6.0 | 16.0 (54.8, 448); **13.9** (42.5, 494); **14.6** (36.1, 459); 15.3 (early, 496); 14.6 (early, 496); 13.9 (early, 469); 13.3 (early, 449); 12.6 (early, 566); **12.0** (44.3, 558); 12.6 (50.9, 535); **12.0** (41.0, 557); **12.6** (41.7, 527); **13.3** (41.2, 500); **13.9** (33.5, 468); 14.6 (early, 497) |
| Invoices | 0.7.0 | **16.0** (32.1, 427); **18.4** (49.7, 395); 21.2 (early, 388); 20.2 (early, 475); 19.2 (early, 471); 18.3 (early, 396); 17.4 (early, 413); 16.6 (early, 441); 15.8 (62.7, 442); 15.0 (69.6, 474); **14.3** (48.9, 474); 15.0 (50.4, 446); **14.3** (36.1, 456); **15.0** (29.8, 419); 15.8 (early, 463) |

| Ceiling | Release | Thousands a second | CPU, µs | Curve | Signer | Gateway | Store | Sequencer |
|---|---|---|---|---|---|---|---|---|
| Status | 0.6.0 | 106.0, 103.3, 94.6 | 56, 60, 64 | 6.1, 7.0, 7.3 | 9.9, 11.2, 12.3 | 28.6, 27.8, 29.6 | 4.1, 4.6, 5.0 | 7.4, 9.4, 9.7 |
| | 0.7.0 | 174.6, 154.3, 135.4 | 44, 48, 51 | 3.8, 4.1, 4.3 | 6.6, 7.4, 8.1 | 27.8, 30.2, 31.1 | 3.0, 3.4, 3.8 | 3.0, 3.4, 3.9 |
| Wallet-shaped | 0.6.0 | 26.8, 21.8, 20.4 | 293, 350, 367 | 189, 230, 241 | 18, 24, 26 | 33, 41, 45 | 30, 32, 29 | 23, 24, 26 |
| | 0.7.0 | 25.4, 20.5, 21.2 | 305, 362, 350 | 192, 226, 223 | 24, 29, 28 | 42, 49, 49 | 27, 33, 26 | 20, 25, 24 |

With wallet-shaped payments, gateways and signers' main threads cost 9 to 29% more than in 0.6.0 in every pair. A quiet bank's median was 2.6, 3.0 and 3.0 ms, against 3.2, 3.0 and 3.2.

**The merchant's server cleared 3,006, 2,893 and 2,993 sales a second** of 5,000 offered to 1,000 shops, at 1,202 to 1,244 µs each. That is 22% below [the figure of `361843d4`](#sales).
**The host explains it.** We later timed `361843d4` and `7c5b8034` by turns on one quiet 32-core machine without IFMA, with `cargo bench --profile fast -p tallow --bench sales -- 1000:5000:8`.

| Commit | Sales a second, in each run | CPU, µs a sale |
|---|---|---|
| `361843d4` | 2,897, 3,080, 3,336 | 1,290, 1,223, 1,123 |
| `7c5b8034` | 2,985, 3,053, 3,109 | 1,260, 1,210, 1,202 |

The medians differ by 1%, and the older commit's own runs by 15%. These builds lack link-time optimisation, so compare them only with each other. Neither has [a swap's lasting record](bugs/ebb-12-a-lost-reply-outlives-its-keyset.md).

### One signer, and the bare engine

These are `fc5e0764` on a quieter host, in three rounds of 4 s. The rest of the bank had 8 other cores, and the generator, whose busiest thread used 5% of a core, shared the larger signer's.
The engine's row is one copy of the `speed` example on each core, cut to five passes with batches of 256.

| Thousands a second | 8 cores | 24 cores |
|---|---|---|
| One signer: wallet-shaped payments in binary batches of 32 | 35.4, 39.7, 40.6 | 66.3, 63.4, 67.6 |
| Its main thread's share of a core | 51, 51, 50% | 91, 90, 90% |
| The engine: coins signed and audited | 334, 332, 340 | 905, 925, 894 |
| A whole bank: wallet-shaped payments over HTTP/2 | 29.4, 31.1, 30.2 | 73.5, 72.5, 68.4 |

### What stands in the way

The floor is an estimate for AVX2: the fewest field products at the processor's best rate, one read and one write of a socket, and the hashes and records. Nothing can reach it, since it takes tables and inversions to be free.

| µs a request | Floor | Today | Times the floor |
|---|--:|--:|--:|
| One-coin, at its rate within 50 ms | 21 | 100 | 5 |
| Wallet-shaped, at the ceiling | 70 | 350 | 5 |
| Invoice, at its rate within 50 ms | 80 | 460 | 6 |
| Status, at the ceiling | 10 | 48 | 5 |

| Obstacle | The measurement |
|---|---|
| Arithmetic is 64% of a wallet-shaped payment. | The ceilings above. If all else were free, the ceiling would rise 1.6 times. |
| A gateway is 62% of a status query, and most of that is the kernel's. | The ceilings above, and [its profile](what-a-gateway-and-a-sale-cost.md#a-gateway) |
| Our own code has no hot spot. | Outside the engine, no function of ours has over 1.4% of a release build's time, with status queries, one coin or five. |
| Time that is saved by larger batches is spent in waiting for them. | [Longer gathering and naps](waits-near-the-ceiling.md#longer-gathering-timed-again) each save 3%, and leave p99 as it was. |
| The compiler has little left. | [A profile-guided build](guided-build.md) saves about 5%, and newer instructions or another setting of the allocator at most 2%. |
| One signer's main thread is full. | It is 90% busy while the signer uses 15 of its 24 cores. |

The changes that were kept have their own gains in the pages on [requests](cheaper-requests.md), [arithmetic](cheaper-arithmetic.md), [the back end](back-end.md), [the allocator](fetching-free-blocks.md) and [waits](waits-near-the-ceiling.md).

## The later commit

**We wanted at least 1.5 times the rates of 0.6.0, with 2 as the goal, and every rate misses that.** Status queries come nearest. Wallet-shaped payments show no gain.

| Median (range) of three, thousands a second | 0.6.0 | 0.7.0 | Ratio of the medians |
|---|--:|--:|--:|
| Within 50 ms: one-coin | 70.7 (67.4–74.3) | 81.9 (78.0–81.9) | 1.16 |
| Wallet-shaped | 15.9 (15.9–17.5) | 17.4 (17.4–17.4) | The ranges overlap |
| Invoices | 15.1 (13.7–15.1) | 17.5 (17.5–17.5) | 1.16 |
| Uneven | 10.5 (10.5–11.6) | 13.9 (13.9–13.9) | 1.32 |
| Ceiling: wallet-shaped | 27.8 (25.6–29.0) | 30.1 (24.8–32.7) | The ranges overlap |
| Status of five coins | 121.5 (119.4–123.0) | 175.4 (173.3–194.3) | 1.44 |

A quiet bank, at 100 one-coin payments a second, has a median wait of 2.0 (2.0–2.2) ms, against 2.1 (1.8–2.5) in 0.6.0. The ceilings of the other shapes were timed only at the earlier commit.

### How far to trust these

- **A search's three results are not three independent runs.** A result is the passing rate at a crossing of the limit, so a pass between two failures counts twice. That happened in all four searches of 0.7.0, and for the invoices of 0.6.0.
- **The releases take turns only until one has its results.** That was always 0.7.0, and 0.6.0 then made three to six more tries alone, so a change in the host's speed fell on it only. With invoices the host seems to have slowed:
  0.6.0 passed at 16,000 in its first try, and later failed at 14,400. The highest rates that passed in any try are 1.10 times apart for one-coin payments, 1.09 for invoices, 1.20 for uneven traffic and 0.99 for wallet-shaped payments.
  A better search would keep both sides running until both are done.
- **Rows cannot be compared with each other.** Invoices held a higher rate than wallet-shaped payments, though they cost more CPU. The two searches were minutes apart, and we did not trace the difference.
- **The status ratio rose from 1.3 mostly because 0.6.0 was slower this time**, at 121,500 against 131,000. The two commits of 0.7.0 gave 171,100 and 175,400, at different times and with overlapping ranges.

### Commands

The machine and the definition of a ceiling were [as before](#method), again without IFMA, and 0.7.0 made the load for both. The generator's busiest thread used at most 67% of a core.
The machine's processors waited 6.3 s in all for the host's during the search for invoices, and at most 2.6 s in any other part. One short run of each release at 100 payments a second came first, to check the setup.

```sh
git worktree add --detach ../start f9ea6dea
git worktree add --detach ../candidate 361843d4
for side in start candidate; do (cd ../$side && cargo build --release -p tallow); done
cd ../candidate
run() {
  python3 bench/capacity.py "old=../start/target/release/tallow --archive=file://{dir}" \
    "new=target/release/tallow --archive=file://{dir}" --seconds 6 --scratch . --traffic "$@"
}
run "--shape wallet" --within 50 --rounds 3 --first-rate 20000
run "--shape one-coin" --within 50 --rounds 3 --first-rate 65000
run "--shape invoice" --within 50 --rounds 3 --first-rate 16000
run "--shape uneven" --within 50 --rounds 3 --first-rate 11000
for round in 1 2 3; do
  run "--shape wallet --polls 100" --rounds 1 --first-rate 220000
  run "--shape wallet" --rounds 1 --first-rate 36000
  run "--shape one-coin" --rounds 1 --rate 100 --seconds 4
done
for round in 1 2 3; do
  cargo bench -p tallow --bench sales --target-dir target/sales -- 1000:5000:10 1:2000:10
done
```

### Every try of the searches

Rates are thousands a second, and those that passed are bold. Waits are the median and p99 in ms, and CPU is in µs for each payment. A try ends early once one second's median wait is over 50 ms.

| Traffic | Try | Rate of 0.6.0 | Waits | CPU | Rate of 0.7.0 | Waits | CPU |
|---|--:|--:|--:|--:|--:|--:|--:|
| Wallet-shaped | 1 | 20.0 | 27.9, 63.2 | 379.1 | 20.0 | 33.0, 65.5 | 356.6 |
| | 2 | 17.4 | 24.8, 65.5 | 397.9 | **17.4** | 22.1, 46.6 | 389.6 |
| | 3 | **15.1** | 19.3, 42.8 | 449.2 | 18.3 | 23.6, 54.3 | 372.2 |
| | 4 | **15.9** | 18.0, 44.5 | 412.8 | **17.4** | 21.6, 45.3 | 386.5 |
| | 5 | 16.7 | 25.0, 58.6 | 412.2 | 18.3 | 22.3, 52.0 | 371.0 |
| | 6 | **15.9** | 17.3, 40.2 | 415.3 | | | |
| | 7 | **16.7** | 15.2, 33.8 | 390.8 | | | |
| | 8 | **17.5** | 15.9, 35.6 | 377.4 | | | |
| | 9 | 18.4 | 21.6, 53.2 | 379.3 | | | |
| One-coin | 1 | **65.0** | 15.8, 32.1 | 103.5 | **65.0** | 14.8, 28.8 | 104.3 |
| | 2 | **74.8** | 20.7, 46.6 | 95.4 | **74.8** | 18.0, 41.7 | 95.2 |
| | 3 | 86.0 | Ended early | 87.1 | 86.0 | Ended early | 87.5 |
| | 4 | 81.9 | 27.5, 76.3 | 88.7 | **81.9** | 22.9, 45.8 | 89.9 |
| | 5 | 78.0 | 24.8, 57.9 | 92.6 | 86.0 | 23.7, 61.7 | 84.5 |
| | 6 | 74.3 | 25.1, 59.1 | 94.1 | 81.9 | 35.3, 79.9 | 88.4 |
| | 7 | 70.7 | 23.8, 58.6 | 99.2 | **78.0** | 23.2, 49.2 | 91.2 |
| | 8 | **67.4** | 14.4, 47.9 | 99.1 | | | |
| | 9 | **70.7** | 20.0, 45.6 | 98.9 | | | |
| | 10 | **74.3** | 20.1, 41.7 | 95.8 | | | |
| | 11 | 78.0 | 22.5, 50.7 | 91.8 | | | |
| | 12 | 74.3 | 22.0, 59.4 | 95.5 | | | |
| | 13 | **70.7** | 18.7, 38.7 | 101.0 | | | |
| Invoices | 1 | **16.0** | 17.5, 37.6 | 439.7 | **16.0** | 15.7, 29.2 | 435.3 |
| | 2 | 18.4 | Ended early | 409.5 | 18.4 | 18.8, 65.3 | 386.6 |
| | 3 | 17.5 | 26.6, 66.6 | 416.8 | **17.5** | 24.3, 44.5 | 415.9 |
| | 4 | 16.7 | 28.2, 61.7 | 435.8 | 18.4 | 25.6, 52.0 | 400.2 |
| | 5 | 15.9 | 23.6, 64.0 | 457.2 | **17.5** | 17.9, 38.4 | 398.8 |
| | 6 | **15.1** | 20.1, 45.6 | 459.0 | | | |
| | 7 | 15.9 | 34.0, 82.4 | 468.5 | | | |
| | 8 | 15.1 | 24.7, 63.5 | 468.3 | | | |
| | 9 | 14.4 | 23.6, 61.4 | 493.7 | | | |
| | 10 | **13.7** | 19.3, 41.7 | 509.0 | | | |
| Uneven | 1 | 11.0 | 22.7, 50.9 | 632.6 | **11.0** | 17.5, 38.9 | 582.9 |
| | 2 | **9.6** | 17.5, 45.8 | 698.2 | **12.6** | 22.4, 47.6 | 533.1 |
| | 3 | **10.0** | 17.4, 42.2 | 664.3 | 14.5 | 25.6, 55.3 | 476.2 |
| | 4 | **10.5** | 18.0, 42.8 | 639.0 | **13.9** | 23.3, 49.7 | 490.2 |
| | 5 | 11.1 | 20.6, 50.7 | 620.2 | 14.5 | 23.4, 51.5 | 467.6 |
| | 6 | **10.5** | 17.8, 41.5 | 635.4 | **13.9** | 22.4, 45.6 | 487.0 |
| | 7 | **11.1** | 20.1, 47.9 | 615.3 | | | |
| | 8 | **11.6** | 20.5, 49.2 | 587.4 | | | |
| | 9 | 12.2 | 23.4, 57.1 | 576.5 | | | |

### Every ceiling and quiet run

CPU is in µs for each payment or status query, in all and by role. The median is always that of payments.

| Traffic | Release | Round | Thousands a second | Median, ms | p99, ms | CPU | Curve | Signer | Gateway | Store | Sequencer |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Status of five coins | 0.6.0 | 1 | 119.4 | 2,261.0 | 4,653.1 | 51.3 | 6.2 | 9.2 | 25.1 | 3.7 | 7.0 |
| | | 2 | 123.0 | 2,506.8 | 5,308.4 | 48.5 | 5.8 | 8.3 | 24.5 | 3.5 | 6.4 |
| | | 3 | 121.5 | 2,195.5 | 4,816.9 | 49.9 | 5.9 | 8.9 | 24.5 | 3.6 | 7.0 |
| | 0.7.0 | 1 | 194.3 | 405.5 | 1,155.1 | 40.1 | 3.4 | 5.8 | 25.7 | 2.7 | 2.6 |
| | | 2 | 173.3 | 675.8 | 1,728.5 | 44.9 | 3.9 | 6.7 | 28.3 | 3.0 | 3.0 |
| | | 3 | 175.4 | 712.7 | 1,794.0 | 42.6 | 3.6 | 6.3 | 27.0 | 2.8 | 2.8 |
| Wallet-shaped | 0.6.0 | 1 | 29.0 | 778.2 | 1,466.4 | 272.3 | 185.3 | 17.3 | 31.4 | 21.6 | 16.7 |
| | | 2 | 27.8 | 954.4 | 2,048.0 | 282.8 | 190.7 | 18.6 | 32.6 | 23.1 | 17.9 |
| | | 3 | 25.6 | 1,368.1 | 2,506.8 | 301.7 | 198.4 | 20.5 | 36.6 | 26.5 | 19.7 |
| | 0.7.0 | 1 | 32.7 | 329.7 | 667.6 | 240.4 | 161.5 | 16.8 | 29.5 | 19.3 | 13.4 |
| | | 2 | 24.8 | 1,384.4 | 2,801.7 | 314.9 | 210.5 | 21.7 | 39.5 | 24.8 | 18.4 |
| | | 3 | 30.1 | 630.8 | 1,163.3 | 257.2 | 170.4 | 18.8 | 32.8 | 20.5 | 14.6 |
| Quiet | 0.6.0 | 1 | 0.1 | 1.8 | 2.9 | 3,401.9 | 13.0 | 739.7 | 308.6 | 668.2 | 1,672.5 |
| | | 2 | 0.1 | 2.5 | 3.6 | 4,651.8 | 31.6 | 1,017.1 | 437.1 | 916.8 | 2,249.2 |
| | | 3 | 0.1 | 2.1 | 3.5 | 3,970.1 | 18.6 | 868.2 | 359.7 | 734.3 | 1,989.4 |
| | 0.7.0 | 1 | 0.1 | 2.0 | 3.1 | 3,846.7 | 18.9 | 876.1 | 390.1 | 726.8 | 1,834.9 |
| | | 2 | 0.1 | 2.2 | 3.6 | 3,946.4 | 14.4 | 932.9 | 406.9 | 748.9 | 1,843.2 |
| | | 3 | 0.1 | 2.0 | 3.1 | 3,692.5 | 18.8 | 828.0 | 367.5 | 708.1 | 1,770.0 |

### Sales

The merchant's server of 0.7.0 had four cores and AVX2 arithmetic, and each run offered sales for 10 s. It was not compared with 0.6.0. **The target of 5,000 a second is missed**: a sale takes over 900 µs of CPU, and four cores allow 800.

| Shops, and sales offered a second | Round | Cleared a second | CPU, µs a sale | A sale's median, p99, ms | Its payment's median, p99, ms |
|---|--:|--:|--:|--:|--:|
| 1,000 shops, 5,000 | 1 | 3,899 | 927 | 1,129, 2,792 | 103, 247 |
| | 2 | 3,861 | 918 | 972, 2,923 | 103, 367 |
| | 3 | 3,640 | 982 | 1,744, 3,710 | 105, 284 |
| One shop, 2,000 | 1 | 1,954 | 1,062 | 89, 486 | 67, 281 |
| | 2 | 1,990 | 1,035 | 56, 400 | 43, 259 |
| | 3 | 1,987 | 1,017 | 53, 432 | 40, 245 |

The server's peak memory was 613 to 647 MiB. After 70,001 sales, it made the next one 610 to 621 ms after `kill -9`.

## The earlier commit

**Status queries are 1.3 times as fast, and payments are no faster.** For every shape of payment the ranges overlap. The new medians are 0% to 9% lower, and wallet-shaped payments are the 9%.
One commit's runs differ by up to a quarter, so three rounds can neither show nor rule out a cost of that size.

| Median (range) of three | Ceiling of 0.6.0, thousands a second | Of 0.7.0 | CPU of 0.6.0, µs each | Of 0.7.0 |
|---|--:|--:|--:|--:|
| One-coin | 87.0 (82.4–88.6) | 86.9 (80.3–94.2) | 89.1 (86.3–90.5) | 87.7 (83.0–95.6) |
| Wallet-shaped | 28.4 (22.8–29.2) | 25.8 (22.8–27.8) | 274.0 (269.1–345.4) | 304.3 (283.2–337.5) |
| Invoices | 21.4 (19.4–21.6) | 20.4 (19.8–22.1) | 363.4 (358.8–388.0) | 374.0 (351.8–383.5) |
| Uneven | 18.9 (16.8–19.3) | 18.4 (17.9–18.6) | 413.1 (404.3–452.1) | 422.4 (418.0–432.3) |
| Status of five coins | 131.0 (121.3–134.2) | 171.1 (164.6–185.6) | 46.5 (46.1–49.8) | 44.3 (41.7–46.4) |

A status query costs about as much CPU as before. The gain comes mostly from using more of the 8 cores: the rate times the CPU is about 7.6 cores, against 6.1.

A quiet bank, at 100 one-coin payments a second, has a median wait of 2.2 (2.2–2.3) ms, against 2.1 (2.1–2.3) in 0.6.0.

### One gateway thread or two

On 8 cores, each gateway now has two threads by default, where it had one. We timed wallet-shaped payments both ways.

| Median (range) of three | 0.6.0 | 0.7.0, two threads | 0.7.0, one thread |
|---|--:|--:|--:|
| Ceiling, thousands a second | 28.4 (22.8–29.2) | 25.8 (22.8–27.8) | 25.3 (23.2–29.3) |
| CPU at the ceiling, µs a payment | 274.0 (269.1–345.4) | 304.3 (283.2–337.5) | 305.2 (268.8–331.7) |
| Gateways at the ceiling, % of the curve's CPU | 17.1 (16.7–18.2) | 19.3 (18.2–19.4) | 16.8 (16.4–17.6) |
| Median wait at 17,000 a second, ms | 14.7 (14.4–17.0) | 13.3 (11.5–15.8) | 16.3 (14.7–16.5) |
| p99 at that rate, ms | 35.1 (32.0–38.9) | 25.6 (25.0–35.6) | 30.2 (30.2–33.0) |
| CPU at that rate, µs a payment | 401.6 (395.0–405.7) | 394.2 (382.6–395.0) | 394.2 (388.0–396.3) |

**The ceilings show no difference.** A busy host slows all roles together, so a role's CPU is steadier as a share of the same run's *curve* CPU, which is that of the signers' computing threads.
By that measure the second thread costs about 2% of all CPU at the ceiling. At the fixed rate, the median waits are lowest with two threads, but the ranges overlap. Status queries were not timed with one thread.

The gateways' share is also higher than in 0.6.0 for the other shapes:

| Gateways, % of the curve's CPU | 0.6.0 | 0.7.0 |
|---|--:|--:|
| One-coin | 62.1 (62.1–63.2) | 69.5 (68.0–71.6) |
| Invoices | 18.9 (18.6–20.1) | 21.7 (20.6–21.7) |
| Uneven | 15.5 (15.1–15.7) | 17.4 (17.3–17.5) |

### Method

The machine was a 32-core AMD EPYC virtual machine (without AVX-512 IFMA) with 128 GiB, Linux 6.18, ext4 and Rust 1.95.0. It ran nothing else, but its host had other tenants.
Each run had a new bank with a file archive on 8 cores, and the generator on the other 24, over loopback. The commits took turns, and 0.7.0 made the load for both.

A ceiling is the mean of the payments that cleared in each second of a 6 s overload, without the first and last seconds. The backlog that drains afterwards is not counted, so a gateway gains nothing by holding
excess requests, as 0.7.0 does, where 0.6.0 refuses them. Status queries are not counted directly: the generator sends 100 with each payment, and their rate is 100 times that of the payments that cleared.
The fixed rate is 75% of the first ceiling of 0.6.0. That was its worst, so the rate is only 60% of its median ceiling, and 66% of that of 0.7.0.

```sh
git worktree add --detach ../start f9ea6dea
git worktree add --detach ../candidate 91898059
for side in start candidate; do (cd ../$side && cargo build --release -p tallow); done
run() {
  python3 ../candidate/bench/capacity.py "x=target/release/tallow --archive=file://{dir} $1" \
    --generator ../candidate/target/release/tallow --rounds 1 --seconds 6 --scratch . --traffic "${@:2}"
}
for round in 1 2 3; do
  for side in start candidate; do
    cd ../$side
    run "" "--shape wallet" --first-rate 36000
    [ $side = candidate ] && run --gateway-threads=1 "--shape wallet" --first-rate 36000
    run "" "--shape one-coin" --first-rate 125000
    run "" "--shape invoice" --first-rate 28000
    run "" "--shape uneven" --first-rate 36000
    run "" "--shape wallet --polls 100" --first-rate 220000
    run "" "--shape wallet" --rate 17000
    run "" "--shape one-coin" --rate 100 --seconds 4
    [ $side = candidate ] && run --gateway-threads=1 "--shape wallet" --rate 17000
  done
done
```

### Every run

CPU is in µs for each payment or status query, in all and by role. At a ceiling the bank is overloaded, so the waits measure the queue. The median is always that of payments.
No run failed, and the generator's busiest thread used at most 59% of a core. The machine's processors waited 3.0 s in all for the host's in the first round of 0.6.0, and at most 1.4 s in any other.

| Traffic | Release | Round | Thousands a second | Median, ms | p99, ms | CPU | Curve | Signer | Gateway | Store | Sequencer |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Wallet-shaped | 0.6.0 | 1 | 22.8 | 1,769.5 | 3,555.3 | 345.4 | 224.9 | 23.6 | 40.9 | 30.7 | 25.4 |
| | | 2 | 28.4 | 831.5 | 1,613.8 | 274.0 | 185.9 | 18.1 | 31.8 | 21.6 | 16.6 |
| | | 3 | 29.2 | 725.0 | 1,736.7 | 269.1 | 183.2 | 17.1 | 30.6 | 21.9 | 16.3 |
| | 0.7.0 | 1 | 22.8 | 1,843.2 | 2,998.3 | 337.5 | 228.9 | 23.1 | 41.6 | 24.1 | 19.8 |
| | | 2 | 25.8 | 1,286.1 | 2,375.7 | 304.3 | 202.4 | 21.8 | 39.3 | 22.3 | 18.5 |
| | | 3 | 27.8 | 929.8 | 1,720.3 | 283.2 | 188.1 | 20.7 | 36.3 | 21.1 | 17.0 |
| | 0.7.0, one thread | 1 | 25.3 | 1,261.6 | 2,637.8 | 305.2 | 207.9 | 20.0 | 34.9 | 23.7 | 18.8 |
| | | 2 | 23.2 | 1,671.2 | 3,375.1 | 331.7 | 222.5 | 22.7 | 39.1 | 25.9 | 21.5 |
| | | 3 | 29.3 | 741.4 | 1,458.2 | 268.8 | 184.4 | 18.2 | 30.2 | 20.1 | 15.9 |
| One-coin | 0.6.0 | 1 | 82.4 | 1,613.8 | 3,194.9 | 90.5 | 44.6 | 6.6 | 28.2 | 5.3 | 5.8 |
| | | 2 | 88.6 | 1,376.3 | 2,244.6 | 86.3 | 42.8 | 6.0 | 26.6 | 5.4 | 5.5 |
| | | 3 | 87.0 | 1,318.9 | 2,392.1 | 89.1 | 44.3 | 6.3 | 27.5 | 5.4 | 5.6 |
| | 0.7.0 | 1 | 80.3 | 1,720.3 | 2,785.3 | 95.6 | 46.3 | 7.2 | 31.5 | 5.3 | 5.3 |
| | | 2 | 86.9 | 1,327.1 | 2,342.9 | 87.7 | 40.9 | 6.9 | 29.3 | 5.6 | 5.1 |
| | | 3 | 94.2 | 827.4 | 1,802.2 | 83.0 | 39.3 | 6.5 | 27.3 | 5.3 | 4.7 |
| Invoices | 0.6.0 | 1 | 19.4 | 1,409.0 | 2,932.7 | 388.0 | 230.1 | 38.5 | 46.3 | 41.7 | 31.5 |
| | | 2 | 21.6 | 1,081.3 | 2,031.6 | 358.8 | 219.0 | 34.6 | 40.8 | 35.8 | 28.6 |
| | | 3 | 21.4 | 966.7 | 1,876.0 | 363.4 | 219.5 | 35.2 | 41.4 | 36.7 | 30.6 |
| | 0.7.0 | 1 | 19.8 | 1,245.2 | 2,572.3 | 383.5 | 228.1 | 40.2 | 49.5 | 35.8 | 29.9 |
| | | 2 | 20.4 | 1,089.5 | 2,277.4 | 374.0 | 221.2 | 38.9 | 48.1 | 36.6 | 29.2 |
| | | 3 | 22.1 | 839.7 | 1,605.6 | 351.8 | 210.7 | 36.1 | 43.5 | 33.5 | 28.0 |
| Uneven | 0.6.0 | 1 | 16.8 | 3,375.1 | 6,160.4 | 452.1 | 302.1 | 33.5 | 46.7 | 37.7 | 32.1 |
| | | 2 | 19.3 | 2,670.6 | 5,144.6 | 404.3 | 271.2 | 30.1 | 42.7 | 31.9 | 28.5 |
| | | 3 | 18.9 | 2,834.4 | 5,242.9 | 413.1 | 278.8 | 30.6 | 42.0 | 32.5 | 29.1 |
| | 0.7.0 | 1 | 18.4 | 3,063.8 | 5,537.8 | 418.0 | 277.8 | 33.4 | 48.5 | 31.0 | 27.2 |
| | | 2 | 17.9 | 3,031.0 | 5,701.6 | 432.3 | 288.1 | 34.4 | 49.9 | 31.9 | 28.0 |
| | | 3 | 18.6 | 2,867.2 | 5,931.0 | 422.4 | 282.2 | 32.8 | 49.0 | 31.5 | 27.0 |
| Status of five coins | 0.6.0 | 1 | 131.0 | 1,835.0 | 4,456.4 | 46.5 | 5.4 | 8.7 | 22.5 | 3.5 | 6.3 |
| | | 2 | 121.3 | 2,129.9 | 4,816.9 | 49.8 | 5.5 | 9.0 | 24.8 | 3.7 | 6.8 |
| | | 3 | 134.2 | 2,015.2 | 4,587.5 | 46.1 | 5.6 | 8.4 | 22.4 | 3.5 | 6.2 |
| | 0.7.0 | 1 | 171.1 | 749.6 | 1,753.1 | 44.3 | 4.9 | 6.8 | 27.0 | 2.9 | 2.7 |
| | | 2 | 164.6 | 823.3 | 1,957.9 | 46.4 | 5.0 | 7.0 | 28.6 | 3.0 | 2.8 |
| | | 3 | 185.6 | 473.1 | 1,474.6 | 41.7 | 4.4 | 6.3 | 25.6 | 2.8 | 2.5 |
| Fixed rate | 0.6.0 | 1 | 17.0 | 17.0 | 38.9 | 395.0 | 241.5 | 33.4 | 44.0 | 27.1 | 49.1 |
| | | 2 | 17.0 | 14.7 | 32.0 | 405.7 | 236.3 | 36.8 | 46.7 | 29.7 | 56.2 |
| | | 3 | 17.0 | 14.4 | 35.1 | 401.6 | 237.0 | 35.2 | 44.7 | 29.1 | 55.6 |
| | 0.7.0 | 1 | 17.1 | 15.8 | 35.6 | 394.2 | 229.1 | 39.3 | 52.6 | 28.6 | 44.6 |
| | | 2 | 17.1 | 11.5 | 25.0 | 382.6 | 209.3 | 40.8 | 53.7 | 26.8 | 52.0 |
| | | 3 | 16.9 | 13.3 | 25.6 | 395.0 | 216.9 | 42.1 | 55.6 | 28.7 | 51.6 |
| | 0.7.0, one thread | 1 | 16.9 | 16.3 | 33.0 | 388.0 | 245.0 | 32.3 | 40.6 | 27.1 | 43.0 |
| | | 2 | 17.0 | 16.5 | 30.2 | 394.2 | 242.0 | 35.2 | 44.1 | 29.0 | 44.0 |
| | | 3 | 17.0 | 14.7 | 30.2 | 396.3 | 235.4 | 36.9 | 44.4 | 29.8 | 49.9 |
| Quiet | 0.6.0 | 1 | 0.1 | 2.3 | 3.4 | 4,415.5 | 7.6 | 956.8 | 407.6 | 887.7 | 2,155.8 |
| | | 2 | 0.1 | 2.1 | 3.3 | 4,088.7 | 27.0 | 899.2 | 389.6 | 812.4 | 1,960.6 |
| | | 3 | 0.1 | 2.1 | 3.9 | 3,997.4 | 17.5 | 860.5 | 358.8 | 794.5 | 1,966.1 |
| | 0.7.0 | 1 | 0.1 | 2.2 | 3.3 | 4,407.4 | 23.3 | 991.2 | 462.4 | 864.7 | 2,065.8 |
| | | 2 | 0.1 | 2.3 | 3.3 | 4,509.6 | 36.6 | 1,012.9 | 475.6 | 867.7 | 2,116.7 |
| | | 3 | 0.1 | 2.2 | 3.2 | 4,228.2 | 4.2 | 998.2 | 432.9 | 813.8 | 1,979.0 |
