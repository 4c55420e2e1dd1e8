# The first outside test of pooling, the archive and orders

A model that wrote none of the code spent an hour on the real programs, from commit 01774278 to 5794cb10, with only the manual.

## What held

| Promise | How it was tried |
|---|---|
| The five promises, locks, sales, change and feeds | Five records of clients under load, with an archive: 146,018 requests and 1,272 faults |
| Pooling keeps every spend, sale, mint and payout | 20 runs with two histories, some with 0.4.0's disks |
| A restore keeps what was archived | 13 scenarios under load. A region that was only cut off cleared 4 more swaps, in about 0.25 s. |
| A refund is taken once, and a sale once | 359 rejections and 186 sales, raced under 36 faults |
| Order ids | 194 stories, with 267 kills and 141 copies or restores. Balances were exact. |

The first record broke two rules on the feeds. One was no longer in the manual. The other broke after an accepted loss, which that checker cannot
model, so the later records have no accepted loss. Nobody else has reviewed the changes to the checker.

## What it found

change-1, change-2, payout-2, sale-7, issue-2, issue-3, history-1, invoice-1, withdraw-2, pool-4, pool-5, hole-1, keynum-1, withdraw-1 and quote-1, each with a file in [bugs](bugs). All were in features that 0.4.0 lacks.

These were seen once, and have neither a file nor a test.

- With a vault from before `rotate seed`, a restore from the archive waited for a signer that has the newest seed. It now says at once what it needs, and gives up after 30 s.

## Not tried

S3, stock wallets, wrong clocks, real power cuts, overload, distant zones, `--store-backup`, `--without` and large data.
