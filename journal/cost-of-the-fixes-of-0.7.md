# What the fixes of 0.7.0 cost

Several fixes add work to a payment's path, so we timed `2037051b` against release 0.6.0, which is `f9ea6dea`. Later commits were not timed.

**The runs show no repeatable change in the ceiling.** In the first three rounds, every one-coin run of the new code was below every one of 0.6.0, by 12% between the medians, and we took that for a cost.
It did not recur in [six more rounds](#one-coin-payments-again) on a quieter host, where the new code's median was 3% higher. For the other two shapes the ranges overlap, and they are wide enough to hide a cost of a tenth.
The new code has the worst run of each shape. The next two tables give the first three rounds.

| Median (range) of three | Ceiling of `f9ea6dea`, thousands a second | Of `2037051b` | CPU of `f9ea6dea`, µs a payment | Of `2037051b` |
|---|--:|--:|--:|--:|
| One-coin | 80.9 (76.5–81.3) | 71.1 (56.2–74.2) | 91.6 (87.0–93.6) | 98.8 (93.9–116.9) |
| Wallet-shaped | 23.0 (22.9–26.3) | 21.1 (16.5–23.7) | 320.5 (277.0–334.3) | 350.6 (312.6–415.5) |
| Invoices | 17.5 (16.9–18.5) | 18.1 (15.7–18.4) | 417.8 (390.6–425.1) | 399.6 (393.0–463.4) |

**The stores do more work in every shape.** A busy host slows all roles together, so a role's CPU is steadier as a share of the same run's *curve* CPU, which is that of the signers' computing threads.
By that measure the stores take 13% to 19% more, which is 1% to 1.5% of all CPU. With one-coin payments, the shares of the gateways, signers and sequencers rose too, but not in the six later rounds.

| CPU as % of the curve's | `f9ea6dea`, three rounds | `2037051b` |
|---|--:|--:|
| Stores, one-coin | 12.5, 13.1, 12.1 | 18.7, 14.7, 14.6 |
| Stores, wallet-shaped | 12.2, 12.1, 12.1 | 17.8, 14.4, 13.9 |
| Stores, invoices | 17.2, 17.0, 17.7 | 19.2, 20.1, 19.5 |
| Gateways, one-coin | 55.4, 58.8, 59.2 | 64.6, 63.0, 65.7 |

## Method

The machine was a 32-core AMD EPYC virtual machine (without AVX-512 IFMA) with 128 GiB, Linux 6.18, ext4 and Rust 1.95.0. It ran nothing else, but its host had other tenants.
Each run overloaded a new bank with a file archive for 6 s, over loopback. The bank had 8 cores, and the generator the other 24. The commits took turns, and each made its own load, [as before](cost-of-the-fixes.md).

```sh
git worktree add --detach ../start f9ea6dea
git worktree add --detach ../candidate 2037051b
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

CPU is in µs a payment, in all and by role. The p99 is that of an overloaded bank, so it measures the queue. The generator's busiest thread used at most 64% of a core.

The host disturbed the new code's first round: the machine's processors waited 176 s in all for the host's, against at most 3.3 s in any other round. That round is counted in every figure above.

| Shape | Commit | Round | Thousands a second | p99, ms | CPU | Curve | Signer | Gateway | Store | Sequencer |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| One-coin | `f9ea6dea` | 1 | 81.3 | 2,916 | 93.6 | 47.1 | 7.2 | 26.1 | 5.9 | 7.3 |
| | | 2 | 76.5 | 3,490 | 91.6 | 44.9 | 7.3 | 26.4 | 5.9 | 7.1 |
| | | 3 | 80.9 | 3,441 | 87.0 | 42.9 | 6.8 | 25.4 | 5.2 | 6.7 |
| | `2037051b` | 1 | 56.2 | 8,585 | 116.9 | 52.3 | 10.5 | 33.8 | 9.8 | 10.5 |
| | | 2 | 74.2 | 3,965 | 93.9 | 44.3 | 7.6 | 27.9 | 6.5 | 7.5 |
| | | 3 | 71.1 | 4,424 | 98.8 | 46.0 | 8.0 | 30.2 | 6.7 | 7.9 |
| Wallet-shaped | `f9ea6dea` | 1 | 23.0 | 3,146 | 334.3 | 223.1 | 23.7 | 37.0 | 27.2 | 23.3 |
| | | 2 | 22.9 | 3,621 | 320.5 | 212.7 | 23.1 | 36.5 | 25.8 | 22.3 |
| | | 3 | 26.3 | 2,359 | 277.0 | 187.0 | 19.2 | 29.7 | 22.7 | 18.5 |
| | `2037051b` | 1 | 16.5 | 7,045 | 415.5 | 253.0 | 32.6 | 52.6 | 45.0 | 32.3 |
| | | 2 | 23.7 | 3,113 | 312.6 | 204.3 | 22.6 | 34.9 | 29.5 | 21.2 |
| | | 3 | 21.1 | 3,916 | 350.6 | 226.4 | 25.5 | 41.3 | 31.5 | 25.8 |
| Invoices | `f9ea6dea` | 1 | 17.5 | 3,916 | 417.8 | 248.1 | 43.8 | 46.2 | 42.6 | 37.2 |
| | | 2 | 16.9 | 3,850 | 425.1 | 253.1 | 44.2 | 47.5 | 43.0 | 37.3 |
| | | 3 | 18.5 | 2,867 | 390.6 | 229.8 | 41.3 | 43.1 | 40.7 | 35.7 |
| | `2037051b` | 1 | 18.4 | 3,359 | 393.0 | 228.6 | 41.5 | 43.7 | 43.9 | 35.2 |
| | | 2 | 18.1 | 3,326 | 399.6 | 229.1 | 42.7 | 45.1 | 46.1 | 36.7 |
| | | 3 | 15.7 | 4,620 | 463.4 | 266.6 | 49.2 | 53.8 | 51.9 | 41.9 |

## One-coin payments again

We repeated the one-coin shape alone for six rounds, with the same commits and release builds, on another such machine. Its processors waited at most 0.5 s for the host's in any run.
Every range overlaps. The stores' median share is higher again, by about 0.6% of all CPU. One commit's runs differ by up to a fifth, so a cost of several percent would not have shown.

| Median (range) | `f9ea6dea` | `2037051b` |
|---|--:|--:|
| Ceiling, thousands a second | 81.8 (77.9–91.4) | 83.9 (76.3–92.9) |
| CPU, µs a payment | 92.0 (81.8–95.7) | 88.8 (80.4–97.8) |
| Stores, % of the curve's CPU | 13.4 (12.3–15.0) | 14.6 (13.9–16.0) |
| Sequencers, % of the curve's CPU | 15.9 (15.5–17.6) | 15.8 (15.4–16.6) |
| All other roles, % of the curve's CPU | 76.4 (73.3–78.4) | 76.0 (73.0–77.8) |
| The curve, % of all CPU | 48.4 (48.2–49.3) | 48.4 (48.0–49.3) |

| Commit | Round | Thousands a second | CPU | Curve | Signer | Gateway | Store | Sequencer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `f9ea6dea` | 1 | 79.8 | 95.6 | 46.1 | 7.7 | 27.3 | 6.3 | 8.1 |
| | 2 | 77.9 | 95.1 | 45.9 | 7.7 | 28.3 | 6.0 | 7.3 |
| | 3 | 83.8 | 88.9 | 43.8 | 7.2 | 25.7 | 5.4 | 6.8 |
| | 4 | 89.4 | 83.1 | 40.2 | 6.8 | 24.1 | 5.6 | 6.4 |
| | 5 | 78.1 | 95.7 | 46.3 | 7.8 | 28.4 | 5.8 | 7.4 |
| | 6 | 91.4 | 81.8 | 40.1 | 6.7 | 22.7 | 6.0 | 6.3 |
| `2037051b` | 1 | 79.7 | 94.9 | 45.7 | 7.8 | 27.5 | 6.6 | 7.4 |
| | 2 | 83.4 | 89.1 | 43.3 | 7.0 | 25.7 | 6.3 | 6.8 |
| | 3 | 84.4 | 88.4 | 42.5 | 6.8 | 25.7 | 6.8 | 6.6 |
| | 4 | 76.3 | 97.8 | 46.9 | 7.8 | 28.7 | 6.5 | 7.8 |
| | 5 | 85.6 | 88.1 | 43.0 | 7.0 | 24.5 | 6.8 | 6.8 |
| | 6 | 92.9 | 80.4 | 39.6 | 6.4 | 22.5 | 5.8 | 6.1 |

## Output tags

Each output's record now has four bytes of its spend id, and we allowed that to cost 3% of the bank's rate. We timed `06bd15e7` against its parent, on another such machine, with wallet-shaped payments alone and eight rounds.
Both were built with `--profile fast`, and run from `target/fast/tallow`, so these figures cannot be compared with those above.

**The tags take about 0.7% of all CPU, in the stores.** The stores' share rose by 1.2% of the curve's CPU, and the curve is 62% of the whole. Six of the eight runs without tags are below every run with them.
The sequencers show no change. For both roles together, the worst run with tags against the best without comes to 2.1% of all CPU.

The ceilings' medians differ by 0.7% too, but one commit's runs differ by up to a fifth, so the ceilings alone could not show a cost of 3%. A new bank's 6 s say nothing about merging larger records in an old one.

| Median (range) | `acffdc22` | `06bd15e7` |
|---|--:|--:|
| Ceiling, thousands a second | 22.3 (19.5–24.0) | 22.15 (20.6–23.5) |
| CPU, µs a payment | 343.8 (323.2–400.7) | 345.9 (331.3–376.4) |
| Stores, % of the curve's CPU | 15.3 (14.8–20.1) | 16.5 (16.0–17.3) |
| Sequencers, % of the curve's CPU | 12.5 (12.1–15.4) | 12.3 (11.9–13.1) |
| All other roles, % of the curve's CPU | 32.8 (32.1–34.0) | 32.9 (32.2–34.6) |
| The curve, % of all CPU | 62.3 (59.0–62.8) | 61.8 (60.7–62.2) |

| Commit | Round | Thousands a second | CPU | Curve | Signer | Gateway | Store | Sequencer |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `acffdc22` | 1 | 19.5 | 400.7 | 236.4 | 33.7 | 46.7 | 47.5 | 36.3 |
| | 2 | 22.3 | 340.7 | 211.4 | 29.4 | 40.9 | 32.5 | 26.5 |
| | 3 | 20.3 | 379.4 | 233.2 | 32.5 | 45.2 | 39.0 | 29.5 |
| | 4 | 24.0 | 323.2 | 201.8 | 27.9 | 37.4 | 30.9 | 25.2 |
| | 5 | 21.3 | 366.2 | 229.2 | 30.5 | 43.0 | 35.9 | 27.7 |
| | 6 | 23.7 | 325.7 | 204.5 | 27.9 | 38.1 | 30.2 | 25.1 |
| | 7 | 23.5 | 328.0 | 205.3 | 28.0 | 38.4 | 30.8 | 25.5 |
| | 8 | 22.3 | 346.9 | 215.5 | 30.0 | 41.7 | 32.5 | 27.1 |
| `06bd15e7` | 1 | 21.9 | 347.2 | 211.8 | 30.7 | 42.5 | 34.9 | 27.4 |
| | 2 | 20.6 | 376.4 | 228.4 | 32.9 | 45.8 | 39.5 | 30.0 |
| | 3 | 22.8 | 339.4 | 210.6 | 28.7 | 39.8 | 34.7 | 25.6 |
| | 4 | 23.1 | 334.8 | 208.4 | 28.3 | 38.8 | 34.0 | 25.3 |
| | 5 | 21.8 | 352.3 | 219.2 | 29.8 | 41.7 | 35.1 | 26.6 |
| | 6 | 23.5 | 331.3 | 206.0 | 28.0 | 38.6 | 34.1 | 24.6 |
| | 7 | 21.9 | 352.7 | 217.0 | 30.1 | 42.3 | 36.5 | 26.8 |
| | 8 | 22.4 | 344.6 | 212.0 | 29.4 | 40.8 | 35.4 | 27.0 |
