# Reports that were never traced: kb-32, kb-41, kc-3, kc-21, lost-1 and lost-2

[The first test of 0.6.0](../first-test-of-0.6.md#unfinished) has all that is known of each. They are seeds of commits whose logic has since changed, a shop's balance that was once too high, and two reports that were lost.

**No sure test,** since none can be reproduced.

## kc-21 is terms-1, which is fixed

The lost report is in the history of the merchant's journal, at 1198edae: `tallow-sim 53 --market`, shortly before 6821064c, ended as Burned after the fee had gone from 2,000 to 0, when a `send` needed 862 and had 852.
[terms-1](terms-1-short-of-a-dropped-fee.md) has the same seed, fees and amounts. Its fix, 150511d0, came half an hour after 6821064c, and the report was written down later still, as open.

**Test.** `a_wallet_is_not_short_of_a_fee_that_the_bank_has_dropped`

## kc-3 could not be traced

A tester's run between 82147a68 and 2d27e1cf, before any release had the merchant, left a shop's balance 433 too high. 389 of that was traced to revive-1. Neither the run nor its checker was kept.
Three bugs of that code could each give the other 44, and all were fixed before 0.5.0:

- [scan-6](scan-6-a-late-refresh-counts-twice.md) and [scan-7](scan-7-spent-coins-in-the-balance.md) counted spent coins after a restore.
- [revive-2](revive-2-a-paid-token-gets-a-404.md) gave a 404 for a token that had paid. A checker that took this for a refusal would expect too little, though the balance was right. This is a guess about that checker.

Those fixes do not explain the two later runs of the tester basket, of which one sentence is left, without even an amount.

We tried to see it again at the fix of scan-3. The wallet's `histories.rs` played 300 new lives of a shop that goes back to backups, snapshots and its words (seeds from 50,000 and from 51,000), and the merchant's trial
made 1,000 sales with kills and restores. Both hold the balance to the bank's records, and neither found a difference.
