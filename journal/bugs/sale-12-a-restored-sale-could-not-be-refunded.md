# sale-12: a restored sale could not be refunded

**Found by** `tallow-sim 41100110 --market` at 6da1c039, as Stuck. Seed 42100129 had the same symptom and was not traced. Both pass with only the wallet's fixes added.

**Cause.** A restored shop was handed an old token without its order, and so filed no sale. With the order, the same token was a repeat, and filed none either. So the sale could never be refunded.

**Fix.** A repeat that names an order files its sale, if the shop lacks it.

**Test.** `a_restored_shop_refunds_a_sale_whose_token_it_first_took_without_its_order`
