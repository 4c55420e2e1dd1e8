# stub-1: a snapshot calls an invoice paid that nobody paid

**Found by** a tester of the record of sales (a model), on real processes. **Open.**

**How it showed.** An invoice's keyset stopped issuing, and the shop's disk was saved. The shop received the same amount for something else, and was rolled back. The swap of the invoice's
token was lost, and the payer took the token back. Once its keyset was archived, `receive --invoice` gave 5 and "the invoice is paid", on which the manual says to ship.

**Cause.** For archived coins a restore stands in for the swap, as in [copy-10](copy-10-a-backup-takes-anothers-signatures.md). This swap had the wallet's next counters as outputs, so any
money of that amount may have bought them. By reading, a token without an invoice gets 0 in the same way.

**Not fixed.** No fix was tried. The coins' tombstones say only that they are spent, which they also are when the payer has them back. To refuse the token would deny a true sale whose reply was
lost. A fix needs the bank to tell which swap made [a sale](../recorded-sales.md).

**Test.** `a_snapshot_does_not_take_other_moneys_signatures_for_a_sale`, which is expected to fail.
