# sale-8: copies that know a sale by different names can each be paid for it (open)

**Found by** the author of the [wallet's core](../wallet-core.md) (a model), by reasoning, and then shown on the wallet's rig.

**How it shows.** An invoice is written with `--order`. A copy that has no record of it takes a token without `--order`, by its memo. Another copy takes a second token for the order, either at the same moment, or
later and of another amount without being shown the invoice. Both payments are really received.

**Cause.** An order's name at the bank has no amount, so that no copy can be paid another. A memo's has one, so that a token of 1 cannot use up the sale. Each path looks the other's name up first, but that is
not atomic, and needs the amount.

**It is open.** A shop that always gives `--order` is not affected. A swap that could be refused by a second name would end the race.

**Test.** Expected to fail: `copies_that_know_a_sale_by_different_names_do_not_both_take_a_token_at_once`, `an_order_that_a_copy_knew_only_by_a_memo_is_not_paid_again_with_another_amount`.
