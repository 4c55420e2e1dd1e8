# What the fixes of 0.6.0 cost

Several fixes add work to a payment's path, so we timed `6d5eb4bc` against release 0.5.0, which is `6da1c039`. [Two later commits](#the-later-fixes) were timed too.

**The runs show no difference.** For each shape the two commits' ranges overlap, in both ceiling and CPU.
One commit's runs differ by up to a fifth, so a cost of several percent would not have shown.

| Median (range) of three | Ceiling of `6da1c039`, thousands a second | Of `6d5eb4bc` | CPU of `6da1c039`, µs a payment | Of `6d5eb4bc` |
|---|--:|--:|--:|--:|
| One-coin | 87.9 (79.7–95.7) | 85.1 (81.5–92.0) | 86.5 (78.8–95.8) | 87.6 (82.2–90.1) |
| Wallet-shaped | 24.3 (22.5–26.5) | 24.8 (24.4–24.8) | 312.8 (292.7–333.8) | 311.7 (305.5–312.0) |
| Invoices | 18.6 (17.3–20.1) | 19.9 (17.6–21.0) | 398.6 (375.6–424.3) | 375.4 (357.4–425.0) |

## Method

The machine was a 32-core AMD EPYC virtual machine (Zen 3, without AVX-512 IFMA) with 128 GiB, Linux 6.18, ext4 and Rust 1.95.0. It ran nothing else, but its host had other tenants.
Each run overloaded a new bank with a file archive for 6 s, over loopback. The bank had 8 cores, and the generator the other 24.

The commits took turns, and each made its own load. Both used the script of 0.5.0, because the later one audits a smaller share of the payments.

```sh
git worktree add --detach ../start 6da1c039
git worktree add --detach ../candidate 6d5eb4bc
for side in start candidate; do (cd ../$side && cargo build --release -p tallow); done
for round in 1 2 3; do
  for side in start candidate; do
    for c in one-coin:125000 wallet:36000 invoice:28000; do
      (cd ../$side && python3 ../start/bench/capacity.py "$side=target/release/tallow --archive=file://{dir}" \
        --rounds 1 --seconds 6 --scratch . --traffic "--shape ${c%:*}" --first-rate ${c#*:})
    done
  done
done
```

## Every run

CPU is in µs a payment, in all and by role. *Curve* is the signers' computing threads. The p99 is that of an overloaded bank, so it measures the queue.
The generator's busiest thread used at most 64% of a core.

| Shape | Commit | Round | Thousands a second | p99, ms | CPU | Curve | Signer | Gateway | Store | Sequencer |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| One-coin | `6da1c039` | 1 | 79.7 | 3,293 | 95.8 | 46.2 | 7.5 | 27.6 | 6.5 | 8.0 |
| | | 2 | 95.7 | 1,778 | 78.8 | 40.0 | 6.2 | 21.7 | 5.3 | 5.6 |
| | | 3 | 87.9 | 2,507 | 86.5 | 42.6 | 7.0 | 24.6 | 5.7 | 6.5 |
| | `6d5eb4bc` | 1 | 81.5 | 2,949 | 90.1 | 43.8 | 7.4 | 26.5 | 5.4 | 7.0 |
| | | 2 | 92.0 | 1,974 | 82.2 | 40.5 | 6.7 | 23.2 | 5.6 | 6.2 |
| | | 3 | 85.1 | 2,834 | 87.6 | 43.4 | 6.9 | 25.0 | 5.8 | 6.5 |
| Wallet-shaped | `6da1c039` | 1 | 22.5 | 3,686 | 333.8 | 224.6 | 23.1 | 37.0 | 26.6 | 22.6 |
| | | 2 | 26.5 | 2,130 | 292.7 | 195.7 | 21.2 | 31.2 | 24.9 | 19.7 |
| | | 3 | 24.3 | 3,097 | 312.8 | 207.8 | 22.6 | 34.6 | 26.3 | 21.6 |
| | `6d5eb4bc` | 1 | 24.8 | 2,605 | 305.5 | 201.5 | 22.2 | 34.1 | 26.4 | 21.4 |
| | | 2 | 24.8 | 2,867 | 312.0 | 207.0 | 22.6 | 34.1 | 26.6 | 21.7 |
| | | 3 | 24.4 | 2,982 | 311.7 | 208.0 | 21.7 | 34.4 | 26.5 | 21.0 |
| Invoices | `6da1c039` | 1 | 17.3 | 3,703 | 424.3 | 254.6 | 43.3 | 47.2 | 42.5 | 36.8 |
| | | 2 | 20.1 | 2,195 | 375.6 | 227.9 | 38.1 | 39.2 | 37.4 | 33.1 |
| | | 3 | 18.6 | 2,998 | 398.6 | 240.1 | 40.3 | 43.0 | 40.8 | 34.5 |
| | `6d5eb4bc` | 1 | 17.6 | 3,195 | 425.0 | 253.4 | 43.9 | 47.4 | 43.9 | 36.4 |
| | | 2 | 21.0 | 2,032 | 357.4 | 216.4 | 36.9 | 37.6 | 35.1 | 31.3 |
| | | 3 | 19.9 | 2,408 | 375.4 | 228.8 | 37.8 | 40.0 | 36.6 | 32.3 |

## Changes on a payment's path

These are on the path that was timed:

- A gateway reads every JSON body through a wrapper, `parse/unquoted.rs`.
- A swap has two more branches, and 16 more bytes of task state.
- A claim takes 24 more bytes of memory for its `Provisos`, and the list of deadlines beside the claims is gone. A sale takes 14 more bytes in the log.
- Each write of the log makes two more `stat` calls, in `File::keep_name`. Each read of a file takes an uncontended `RwLock`.
- The leader scans a follower's window at each ping, every 30 ms.

The runs were not made to measure these:

- Each HTTP/2 frame has two more counts, and a trusted proxy's HTTP/1.1 request has one more look at its credit.
- A `SIG_ALL` spend has its outputs' text scanned. An unbound lock takes 6 more bytes in the log.
- Each new quote and each `/v1/info` waits for one barrier.
- From a bank's third period of 388 days, a sale's name takes one more look-up for each period.
- Wallets and merchant servers add `?bank` to each call. The reply then has 76 more bytes and is parsed twice, and the gateway copies its body. `pay` has one to three more names.
- A payment request lists every gateway, so a shop's replies to orders are longer. The wallet's log has one more write when it is created or turned over.

## The later fixes

We timed `f4cdfdbf` against `6da1c039` in the same way, on another such machine. Both were built with `--profile fast`, and the host was busier, so these figures cannot be compared
with those above. Every range overlaps, and the new code has the worst run of two shapes.

| Three rounds | `6da1c039`, thousands a second | `f4cdfdbf` | `6da1c039`, µs a payment | `f4cdfdbf` |
|---|--:|--:|--:|--:|
| One-coin | 49.6, 60.0, 55.8 | 59.9, 55.7, 53.8 | 133, 120, 124 | 117, 123, 127 |
| Wallet-shaped | 18.3, 16.3, 16.7 | 18.7, 17.6, 15.7 | 407, 450, 441 | 399, 422, 467 |
| Invoices | 14.0, 12.7, 13.1 | 14.1, 13.2, 12.1 | 520, 569, 553 | 514, 551, 601 |

On that path, a signer makes a few more comparisons, a leader two more checks, and a coin's strings are read by our own function.
Not measured: a melt writes and looks up two more records, a refusal in a recovered bank takes a second read, and a wallet reads one more row for each token.

## The last fixes

`cb5dcc67` was timed against `6da1c039` by the first method, with release builds, on a third such machine. Every range overlaps, and 0.5.0 has the worst run of each shape.
But the new code's medians are 5%, 0% and 8% lower, and it took 7%, 2% and 8% more CPU, so it may cost that much.

| Three rounds | `6da1c039`, thousands a second | `cb5dcc67` | `6da1c039`, µs a payment | `cb5dcc67` |
|---|--:|--:|--:|--:|
| One-coin | 73.7, 86.9, 87.6 | 82.3, 91.7, 78.7 | 103, 85, 83 | 91, 80, 94 |
| Wallet-shaped | 23.7, 27.2, 25.9 | 25.8, 25.3, 26.3 | 321, 279, 290 | 296, 301, 287 |
| Invoices | 16.9, 19.5, 21.1 | 17.2, 17.9, 18.1 | 443, 379, 350 | 436, 406, 410 |

On that path, the ledger compares 8 more bytes for each output, a gateway looks at its line of overdue payments, and followers relay claims over another connection.
Not measured: a melt writes more, a retry in a recovered bank takes one more read, and the fixes after `cb5dcc67`.
