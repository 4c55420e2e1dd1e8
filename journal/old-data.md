# A store that has run for three years

**The problem.** A scale model of a store of 4 TB, in a bank that clears four billion coins a day with weekly epochs, showed costs that grow with age.
It is now the example `aged_store`. "Before" is 0.4.0 in the model's first version. Each figure is from one run, and the times are CPU time on a very busy machine, without link-time optimisation.

| | Before | Now | Aim |
|---|--:|--:|--:|
| Reads for an unspent status or a twin, with 20.5 weeks' worth of filters | Over 2.9 | 1.10 | 1 |
| The same with 14.6, which was the advice | 4.0 | 3.3 | 1 |
| The same with any memory | 2.9 | 1.02 | 1 |
| Reads for a plain coin after three years of sales, with 14.6 | 0.87 | 0.003 | 0.02 |
| Sales that expire: MB of records after 120, 173, 230 and 285 weeks | Growing | 16.4, 15.9, 16.2, 16.1 | Flat |
| Bytes for a one-coin payment | 78.5 | 67.7 | 56 |
| For a locked one | 235 | 136.9 | 130 |
| The main thread's longest pause, ms | 24, with 9,900 files | 2.5, and 0.6 at p99, with 14,400 | 1 |
| Read before the first answer | 19 GB or more | At most 2 GiB | 5 s |

So bytes and the longest pause miss their aims, and one read for status takes 40% more memory for filters. No real store of that size was run, so the time of its start is arithmetic: 2 s at 1.1 GB a second.

[A real bank](a-large-real-bank.md) and [cheaper stores](cheaper-stores.md) came later. With the filter that scan-4 added, the bytes are 68.8 and 138.1.

```sh
cargo run --release --example aged_store -- --coins 427246 --slots 1 --weeks 17 --fresh 1 --flushes 20    # bytes; add --witness 67
cargo run --release --example aged_store -- --reads --sales 0.2
cargo run --release --example aged_store -- --coins 65000 --flushes 4 --run-kib 16                        # pauses
```

## Bytes

Blocks keep the first 64 bits of each key in Elias-Fano coding, and a denomination in the bits that it needs. Nothing is lost, so rows, copies and digests are as before, and a migration is an ordinary merge of one run.

| Each change, by arithmetic | Bytes saved |
|---|--:|
| Two keys, among 28 billion | 8.2 |
| No filter for closed outputs, and 10 bits for expired serials | 2.1 |
| Two denominations | 1.0 |
| A witness's length as a field, in place of a map | 7 |
| A binary witness, which is the signer's doing | 80 |

Packing cost no CPU that showed: `full_store fill` of 5 million payments took 8.5, 9.4 and 8.8 s before, and 8.7, 8.4 and 8.1 s after, in turn.

**Shorter keys were not built.** A bank writes about 2^42 records of each kind in three years, and 2^35 in an epoch.

- **An output's key must stay at 160 bits.** Restore signs any output whose key is on record. Whoever has stolen the hashing secret, which cannot be rotated, can find two outputs with one key of `k` bits in 2^(k/2) steps, pay for one, and restore the other. At 112 bits that is 2^56.
- **A serial's key could have 96.** A collision only makes the second coin read as spent, so nothing is honoured twice. An honest coin would meet one with a chance of 2^-62, which is one in a million for the whole three years. A thief could collide only coins of his own.
  It would save 8 bytes, and give 60 and 129. But a record would no longer bear its write's key, on which recovery, the archive and the simulator's judge rely.
- **The spend id must stay,** since `spent_by` is a public hash of it.

So safe keys cannot reach 56. An output could be cut down once its epoch has closed, under a salt drawn only then, since a collision would have had to be paid for earlier. But pooled histories would have different salts.

## Reads

Three runs of tombstones cost three reads, and the locator one more unless it had as much memory again as all other filters.

- Tombstones are merged into the largest run once the others have a thirty-second of its rows, and those others have filters. That saves two reads. **It costs writes:** a tombstone is written about 32 times, where it was about 7.
- Expired serials keep a coarse filter. If all serials' filters fit, the locator is not read. That saves one read, and one for a spent coin.

## Sales

Their filters ranked with those of issuing keysets, and pushed all others out. Now only runs that are small beside the coins' do, and seven eighths of the names are kept in one run. A sale then costs up to one read for each of its shelves, and is written about eight times.

An epoch of sales is deleted by the start of the latest keyset, not by log time. That never goes back, so stores and audits agree after a rewind. That alone let a wrong leap of time delete names, so [only keysets that issued coins now count](bugs/expiry-2-a-deleted-name-is-paid-again.md).

## Pauses

Planning again only for the shelf that changed would not have done: one checkpoint touches 15 shelves, and tombstones alone have 5,000 files. So the planner and the manifest's writer are tasks, on a shared copy of the lists, and a plan's merges are checked when it returns.
The main thread copies only the list of a place that changes. That still grew with the files of one place, until they were kept in [bands](cheaper-stores.md#pauses).

## Tombstones cannot be much smaller

A set that wrongly holds one key in `1/e` needs `log2(1/e)` bits for each, and ours take two more. A false "spent" makes a wallet drop a good coin, and the bank cannot list the good ones to except them, since it signed them blind.

| Bits of the key | Bytes, among 2^42 | A false "spent", at 250,000 queries a second |
|--:|--:|---|
| **96** | 7.0 | Every 2,300 years |
| 88 | 6.0 | Every 9 years |
| 80 | 5.0 | Every 13 days |

Only a status query that must name its keyset would let them go, and Cashu's does not.
