# payout-2: a rejection with the wrong number passed for a retry

- **Found by** a tester on real processes (a model), before any release had rejections.
- **How it showed.** Payout 2 was rejected. `reject 4 --quote` with its quote exited with 0 and printed the number 4, though that payout stood. The folder then had a false note, so `reject 4` spoke of a loss.
- **Cause.** A retry was recognised by the quote alone, before the number was looked up.
- **Fix.** The number is looked up first, for a retry too. The command implies `--again` only for a number and quote that it has noted together.
- **Cost.** A retry asks the leader for the feed's numbers, and reads once more.
- **Tests.** Both tests of [payout-1](payout-1-an-unpayable-melt-burnt-its-coins.md) try it, one before a loss and one after.
