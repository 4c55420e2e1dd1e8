# The first outside test of the merchant, batches and `at_risk`

A model that had written none of the code had the manual and 50 minutes, on real processes from 82147a68 to 2d27e1cf. It saw no breach of the five promises.

| Promise | How it was tried |
|---|---|
| The five, locks, sales and feeds | Nine records of 314,434 requests, with batches, zones up to 90 ms apart and power cuts of ext4 |
| An order is paid once | 6,489 orders in seven runs, with kills, pauses and restores |
| `at_risk` bounds a loss | 13 losses or rollbacks of every disk, and three restores beside a running region |
| A returning store is right | 14 absences |
| A loaded bank of 0.4.0 upgrades | Five runs |
| The manual can be followed | A deposit, sale and withdrawal; a shop's first payment; a backup and restore |

Five records passed whole. In one the bank restarted by itself, as `at_risk` promises and the checker did not know. In one a paused sequencer died of a SIGHUP, probably from the tester's shell.
Two stopped for `--accept-loss`, which the recorder never gives, and so have no closing sweep. One of those is the only record of the last commit.

## What it found

sale-10, sale-11, feed-1, lapse-2, request-1 and bit-1 are fixed, and revive-1 and revive-2 were fixed later. Each has a file in [bugs](bugs).

## Loose ends

- In a run that failed on revive-1, the shop's balance was 433 too high, and only 389 of that was traced to it.
- The tester then had its checker count revive-1 and go on, and skip the rule on outages under `at_risk`. Nobody has reviewed either change.
- `examples/shop.py` saves no ids of unpaid orders, so it cannot create them again after a restore.
- A withdrawal with only frozen coins says `insufficient_funds`.
- Seen by others: an overloaded merchant grew to 2 GB, for no known reason. A wallet whose commits each write only one ever higher key never trimmed its log, which is lap-1. By reading, a pooled keyset whose seed is lost keeps signers unready, which is pool-7.

It did not try S3, wrong clocks, bounds on time, overload, stock wallets, the pages, power cuts of the merchant, or large stores.

## Seeds

At db486f78, `12000000..12005160` ran with forced disasters, in blocks of 40 that take them in turn. Only `12005100 --disaster zone-and-reboot` failed, which is page-1.
Seeds 7, 40 and 47 with `--market` failed on builds that were never committed, under earlier drafts of the judge. Seed 47 was not traced. All three pass at f30bd4bc.
