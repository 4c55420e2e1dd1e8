# A real bank with a billion records

## The problem

All figures for [old data](old-data.md) came from a scale model. The largest real bank had one keyset.

## The method

`bench/aged_bank.py` creates a bank under a clock that is 104 minutes slow, with epochs of a minute. So it has 104 live keysets, and retires and archives one each minute.
Its records are made up, and are written as one run for each shelf. The three zones share one disk, and those files by hard links. The page cache is emptied of them twice a second.
The load is `--shape peak`: five-coin swaps, half of them invoices, with five status queries for each. Its coins are of the last two keysets or so, and not of six.

The disk had room for 880 million records. Each store had 35 GB of them and a budget of 4 GiB, and each node three threads, on 32 cores of an AMD EPYC without IFMA, built with thin LTO.
The host withheld about a third of the processor time that was asked for.

## The first run

| | Empty | Aged | Aim |
|---|--:|--:|--:|
| p99 at 4,000 payments a second, ms, in three turns of 15 s | 45, 29, 32 | 71, 85, 73 | 50 |
| Cleared a second, of 12,000 offered | 7,486 | 4,909 | 90% |
| Stores' CPU for a payment, µs | 186, 216, 220 | 936, 1,142, 993 | |
| Disk reads for a key | 0.00 | 0.34 | |
| From a killed store's start until it is ready | | 0.3 s | 5 s |
| Replacing a store under load | | 479 MB/s, or 74% of the disk, which its peers were reading too | 80% |
| Disk, against 33.5 GB from `tallow check` for 5% fewer records | | 35.0 GB | Within 10% |

**It missed the rate and the p99.** Each unspent status read a block of tombstones, which had no filter "since it would never fit", while most of the memory was free.
That is true only of the oldest banks. Storing such a filter would take a tombstone past 10 bytes, so a store now builds it from the blocks while it has memory to spare, and drops it first.
With 50 million records that took the reads for a key from 0.40 to 0.01. In the scale model, with ample memory, an unspent status went from 1.02 reads to 0.03.

## A billion records

One run of 710022d5, which has that filter: `--rates 4000 4000 4000 12000 --seconds 12 --steps compare describe restart audit`. It was built without LTO, on a host of the same kind that withheld only 4%.
So compare its columns with each other, and not with the first run. Each store had 1,028 million rows in 272 files.

| | Empty | Aged | Aim |
|---|--:|--:|--:|
| p99 at 4,000 payments a second, ms | 22.8, 22.4, 14.9 | 18.7, 31.6, 23.4 | 50 |
| Stores' CPU for a payment then, µs | 213, 239, 283 | 752, 905, 350 | |
| Cleared a second, of 12,000 offered, once | 11,975 | 11,788 | 90% |
| p99 then, ms | 77 | 297 | |
| Stores' CPU for a payment then, µs | 110 | 498 | |
| Disk reads for a key | 0.00 | 0.00 to 0.01 | |
| From a killed store's start until it is ready | | 0.3 s | 5 s |
| Disk, against 40.1 GB from `tallow check` | | 40.6 GB | Within 10% |
| p99 at 4,000 a second during a recount, ms | | 29.3 | |

**It met the p99 at 4,000 a second. That it reaches 90% of the empty bank's rate is not shown:** it cleared 98% as much, but neither bank was saturated, and its p99 was four times as long.
In one sample, background threads took 0.94 cores of a store, and its main thread 0.29. This bank retires and archives a keyset each minute, so merges are the likely cost.

The recount was stopped unfinished when the run's time was up, so the audit from summaries that follows it never ran. No store was rebuilt in this run.

## Audits and restores

These ran only on 63 million records, once each, at a load average of 120 to 280, so they are upper bounds.

| | Seconds | |
|---|--:|---|
| An audit that recounts, twice | 46, 22 | Its threads have low priority. Summaries begin at 250 million records, and were not timed. |
| Writing the bases | 18 | |
| Restoring them, until payments clear | 24 | About 100 MB/s, or an eighth of the disk's speed, against an aim of half. One store writes one range at a time, on one thread. |
| From then until every zone is whole | 58 | |

Our first restores brought back half of the records. The script had destroyed the bank once one of its two ranges had a base, and made-up records are in no log.

`bench/aged_bank.py --records 500000000 --steps audit restore` times these at full size. Nothing times a round of the scrub. The memory that `check` names was not compared, since a store uses whatever it is given.

## The scale model

The example `aged_store` of `tallow-runs` takes the real storage engine through 173 weekly epochs, at a small scale. [The journal](old-data.md) has its commands.

| At four billion coins a day | Bytes of disk in each zone |
|---|--:|
| A one-coin payment, until its keyset is archived | 69 |
| The same, locked to one key | 138 |
| A serial's row in the [locator](#how-a-store-copes) | 6 to 7 |
| A tombstone, for ever | 7 to 7.5 |

| Disk reads, with a lasting sale for every five coins | With the memory for status | Without it | With the least |
|---|--:|--:|--:|
| A plain coin, or a lock that names its keyset | 0.003 | 0.003 | 1.2 |
| Any other lock, or the status of an unspent coin | 1.1 | 3.5 | 3.8 |
| The status of a spent coin | 1.0 | 2.4 | 2.8 |
| A sale's name | 0.9 | 1.9 | 1.9 |

Memory beyond all that `check` names goes to tombstones, at 1.25 bytes each, and saves an unspent coin its one read.

## Bytes on each link

| Bytes for each payment, without TLS and TCP | One-coin | Wallet-shaped |
|---|--:|--:|
| Each sequencer writes to its log, and a follower receives | 77 | 253 |
| The leader receives | 85 | 261 |
| The leader sends to its followers | 154 | 506 |
| Each zone's stores receive from a sequencer | 76 | 380 |
| One zone's stores receive from signers | 58 | 266 |
| A gateway receives, and sends, as JSON | 420, 330 | 2,000, 1,600 |

The leader also sends the log to the archive, and up to 40 MB/s of it to its own zone's stores.

## How a store copes

Details behind [the manual's page](../docs/stores.md).

A store that catches up answers for each slot as that arrives. For this its peers merge no files across its last checkpoint, and keep the hashes of the next 131,072 entries, by which they confirm that its records are the bank's.

While a replica is away the others keep up to six more files for each key, which costs a look-up as many more probes of a filter. Remove a store that will not return.

| When | It | Shown by |
|---|---|---|
| Look-ups have waited for over 10 ms | Says so in each reply, and signers send it fewer at a time | `tallow_store_queue_delay_seconds` |
| Payments wait beside status queries, restores or large spends | Gives payments eight ninths of its threads and its disk | |
| A read has waited as long as its signer will, or a second | Drops what is left of it | `tallow_store_reads_dropped_total`, `tallow_store_lookups_shed_total` |
| Flushes or merges fall behind | Spaces out its answers, which slows payments to what the disk can take, and gives one merge the priority of payments | `tallow_store_paced` |
| They fall further behind all the same | Stops following the log until they catch up | `tallow_runs_backlogged` |

| Data | A store |
|---|---|
| Serials of keysets that no longer issue | Keeps a *locator*, which says which of them hold a serial, since a status query names none. It asks their own filters instead if that takes fewer reads. |
| Tombstones, and the names of sales | Keeps nearly all in one run, which costs one read unless it has memory to spare |
| Names of sales that have an expiry | Deletes them once a year's worth of later keysets have issued coins: by default, 550 to 1,030 days after the expiry. If keysets are active for over 194 days, some are kept for ever. |
| Files of 0.4.0 or earlier | Reads them as they are, and rewrites them one at a time while it has nothing else to merge. It may be killed at any point. |

Bad memory can give wrong answers on that replica for a time. One changed bit in a filter gives none, and a record that changes on its way in stops
the store at once. One that changes in a memtable is found at the next checkpoint, and two bits in one line of a filter in the next round of the
scrub. A change in a sequencer's copy of an entry, in a block that a merge has just read, or in an index may not be found until the next comparison.
