# A real bank with 880 million records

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
**The large bank has not been run again since,** so whether it now meets the rate and the p99 is not known.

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
