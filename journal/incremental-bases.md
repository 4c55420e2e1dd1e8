# Bases that upload only what is new

## The problem

The [example bank](../docs/sizing.md#an-example) spends four billion serials a day. As chunks, it has 38 TB of live records, and after three years 47 TB of tombstones.
Release 0.6.0 uploaded all of that each week, and read two bases twice a day: 1.1 Gbit/s up and about 31 down, both growing with the bank's age. After a gap, the core system waited for a whole upload.

Three facts rule out the easy answers. Merges rewrite a store's files, no two replicas have the same files, and any replica may write the next base.
And no table is ever sure to be finished: a retired epoch gains serials, the tombstones gain an epoch each week, and a recovery may add or take away anything.

## The rivals

Only the last was built. The others were counted, for that bank at three years, with two copies of everything.

| Design | Traffic, Mbit/s | Why not |
|---|---|---|
| Upload the stores' files, named by their hashes | About 55 up for each time that merges rewrite a row | A change of writer uploads 69 TB twice, which fills the link for 13 days. The archive would depend on the layout of runs. |
| Cut tables at fixed keys, and upload the cells whose hash has changed | 1,750 up | Keys are uniform, so one week's new rows touch every cell of every spendable epoch, and of the tombstones. |
| Never prune the log, and write no base | 60 up, 2,100 for scrubs | 341 TB, of which a restore reads all for each range. A gap still needs a base. |
| Upload the rows written since the last base, by the ages of runs | 100 up | Ages are exact only behind a fence that stops merges on every replica, and a copy or a recovery loses them. Nothing would check the result. |
| Find new rows by reading the last base's pieces | 100 up, 255 to compare | Right and simple, and kept as the last resort. |
| **Guess new rows from 8 bytes of each old one, and let a digest judge** | **101 up, 45 to compare** | |

Parity in place of the second copy would cut storage and scrubs by up to three eighths (8 + 2). But pieces die one by one, so stripes would have to be read and written again. It was not built.

## The rules

1. **A digest says that the pieces have exactly these rows in its span.** A writer passes a span only if its own rows have that digest, or it has uploaded the difference. Prefixes only steer the guess. A wrong guess costs a read, never a record.
   "Exactly" matters: a piece with a row of a history that was given up must go, or a restore would bring it back.
2. **Digests and pieces are cut independently.** An earlier draft gave each cell its own layers, which made a week's few new rows into millions of tiny objects.
3. **Tombstones need no rule of their own.** The prefixes of an archived epoch's serials say which tombstones are new, and the same digest judges that.
4. **One way out for a piece.** Whether it is damaged, foreign, across a new range's border, or in one of too many layers, it leaves the index with the digests that meet it, and its span is swept again. So repair is just the next base.
5. **An index protects its pieces for as long as the log has its base's object.** Pruning removes the log first and then lists indexes. A writer saves its index first and then looks for its parents' objects. One of them sees the other.
   Giving up whenever another base had finished meanwhile looked simpler, but two paused writers defeat it. Pruning nothing while any draft exists starves behind a crashed one.
6. **Each object has a moment in the scrub's cycle,** and a mark in the bucket says how far the last scrub got. Without the mark, a missed turn would skip a sixtieth of the archive for a month.

A base can now go for hours without an upload, so its writer sends heartbeats. Otherwise the other two replicas would begin the same base.

## What it comes to

By `tallow check --rate 46296`, in Mbit/s:

| | 0.6.0, at three years | When the first epoch is archived | At three years |
|---|--:|--:|--:|
| Upload | 1,140 | 101 | 101 |
| Comparing | 0 | 45 | 84 |
| Scrubs | 31,000 | 319 | 622 |
| All | 32,000 | 465 | 807 |

Incremental bases alone remove 1,040 of the upload. The scrub's budget alone removes the rest.

**The traffic still grows with age,** by 128 Mbit/s a year, since a scrub must read the tombstones. It passes 1 Gbit/s in the fifth year. `scrub_every = "60days"` halves that part, and still reads one copy of each piece every month.
That is the least that we think safe. Packing tombstones as runs do, in 7 bytes and not 12, would take off two fifths more.

## The scale model

`bench/archive.py --model` runs that bank with days of 2 s, one store in each zone and SeaweedFS, and counts the bytes at a relay. The figures are from `--profile fast` builds, on 32 cores that other work kept at a load of 100 to 190.
The load generator mints each coin first, so `check` is asked for 1.29 times the rate. Listings are counted apart, at 1 to 2.5 Mbit/s: stores make them by the second, so such short days inflate their share.

| Run | Days | Upload, Mbit/s: foreseen, measured | Download | Restore, s |
|---|---|---|---|---|
| 3,000 payments a second | 126 to 154 | 13.1, 14.0 | (65.0), 43.0 | |
| | 154 to 182 | 8.9, 8.6 | 44.9, 42.4 | 73.7, 78.5 |
| 1,500, of which the host allowed 850 by then | 126 to 154 | 2.4, 2.8 | 20.4, 21.8 | |
| | 154 to 182 | 2.3, 3.0 | 17.8, **0.9** | 52.3, 58.9 |
| The same, at the same time | 126 to 154 | 2.6, 3.8 | 20.5, 11.7 | |
| | 154 to 182 | 2.3, 3.3 | 17.9, **0.4** | |

The figure in brackets was the script's mistake: it took the rate of a burst for that of all days that are kept. A first run is left out, since it counted only the payments of runs of the generator that ended well.

In the last two runs the scrubs all but stopped, while uploads rose. That fits stores that were so short of processor time that each was always writing a base, since a store then had one job for the archive at a time, and scrubs came last.
The logs were not kept, so that is not proven. Scrubs have run beside bases since.

Three runs of a release build of adb2ad5f then kept 3,000 payments a second throughout, at a load of 100 to 350. Each figure is what was measured, divided by what `check` foresaw.

| Days | Upload | Download | Restore |
|---|---|---|---|
| 126 to 154 | 0.88, 1.04, 0.89 | 0.98, **1.45**, 1.08 | |
| 154 to 182 | 1.11, 1.15, **1.27** | 1.16, 1.06, 1.10 | 1.14, 0.96, 0.99 |

Thirteen of the fifteen are within 20%. Over all 56 days, upload was 0.99, 1.09 and 1.08 of the forecast, and download 1.07, **1.26** and 1.09. Four weeks hold only four bases, so one that falls on the other side of a boundary moves an upload by a quarter.
The high download is not traced.

## What is left

- **A base still reads its whole range from disk,** since only content decides. After a gap the core system waits for that, and for 2.8 TB of prefixes in the example bank: 6 hours at 1 Gbit/s, against 8 days of upload before. The stores' summaries could spare the tables that have not changed.
- **One secret spent in two epochs defeats the guess** for one digest of the tombstones, which then costs a read of up to 32 pieces. Someone who did that 400,000 times a week would add up to 620 Mbit/s. Nothing is lost by it.
- **Each range reads the whole log in a restore.** With 24 ranges that adds 26 TB on average to the 41 TB of live records.
- **Two bases now share their pieces.** Damage to both copies of one piece is made up for by the log only if the piece is newer than the older base.
