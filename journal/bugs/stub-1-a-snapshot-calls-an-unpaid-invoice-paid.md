# stub-1: a snapshot calls an invoice paid that nobody paid

**Found by** a tester of the record of sales (a model), on real processes.

**How it showed.** An invoice's keyset stopped issuing, and the shop's disk was saved. The shop received the same amount for something else, and was rolled back. The swap of the invoice's
token was lost, and the payer took the token back. Once its keyset was archived, `receive --invoice` gave 5 and "the invoice is paid", on which the manual says to ship.

**Cause.** For archived coins a restore stands in for the swap, as in [copy-10](copy-10-a-backup-takes-anothers-signatures.md). This swap had the wallet's next counters as outputs, so any
money of that amount may have bought them. By reading, a token without an invoice gets 0 in the same way.

**Fix.** A restore proves no swap, unless its outputs are random and its own. The wallet keeps the coins and says "untraced", with status 1. It credits no invoice, so the bank decides on a second token.
The same goes for a token without an invoice, and for `settle`, which said "back" of a token that its payee had collected.

**Weighed.** Tombstones say only that the coins are spent, which they also are when the payer has them back. To refuse the token would deny a true sale whose reply was lost. A look-up of [the sale](../recorded-sales.md)
would keep the 5 for an invoice, but takes a new call at the bank, and does nothing for the other two.

**Cost.** A wallet that is no snapshot, and has had no answer until 30 days after the token's expiry, gets its money with status 1 in place of 0 or 5. `Closing` has a new variant, `Unproven`.

**Tests.** `a_snapshot_does_not_take_other_moneys_signatures_for_a_sale`, `a_snapshot_does_not_take_other_moneys_signatures_for_a_token_that_came_back`, and
`a_sale_whose_reply_is_lost_until_its_coins_are_archived_keeps_its_money_and_is_made_once`.
