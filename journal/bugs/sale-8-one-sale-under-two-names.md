# sale-8: copies that know a sale by different names can each be paid for it

**Found by** the author of the [wallet's core](../wallet-core.md) (a model), by reasoning, and then shown on the wallet's rig.

**How it shows.** An invoice is written with `--order`. A copy that has no record of it takes a token without `--order`, by its memo. Another copy takes a second token for the order, either at the same moment, or
later and of another amount without being shown the invoice. Both payments are really received.

**Cause.** An order's name at the bank has no amount, so that no copy can be paid another. A memo's has one, so that a token of 1 cannot use up the sale. Each path looks the other's name up first, but that is
not atomic, and needs the amount.

**Weighed.** Giving every swap both names ends the race, but a stranger's token of 1 with the right memo would then use up the order, and the shop would call it paid.

**Fix.** A swap may have up to four names (`more_sales`), and uses all or none. A sale has three: with the amount, without, and one that says "taken by a wallet that did not know the price".
Each way of knowing a sale carries two of them, so any two ways share one. An order without an invoice, whose memo a token of another amount has borne, is neither paid nor payable
until its invoice is written again.

**Cost.** One more record at the bank for an order. An order with an invoice no longer asks about names before its swap, which saves a round trip.

**Test.** `of_two_copies_that_take_a_token_at_once_one_is_paid_whatever_each_knows`, `copies_that_know_a_sale_by_different_names_do_not_both_take_a_token_at_once`,
`an_order_that_a_copy_knew_only_by_a_memo_is_not_paid_again_with_another_amount`, `a_cheap_token_with_an_orders_memo_neither_pays_it_nor_keeps_it_from_being_paid`.
