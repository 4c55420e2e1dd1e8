# token-2: two running copies of a wallet hand out one token for two invoices

**Found by** the simulator: `tallow-sim 25 --market` gave `DoubleSpend: payment 127 has two tokens`. That build was of a working tree near 0165b21b, with expiries in every seed.
The seed was replayed only with that binary, in which the second token's coins proved to be those of another invoice's token.

**How it shows.** Two copies of a wallet run side by side. One builds a swap for invoice A, and the other the same swap for invoice B, of the same amount: same coins, same counters. The first
clears it, and then pays B with another swap. The second gets a retry's answer, and hands out A's token for B. Whichever payee comes later is refused, so A's payee can go unpaid.
The bank honours no coin twice. Only tokens without a lock or an order's id are on counters.

**Cause.** The wallet took a swap for its order's once the bank called the order's name used. That says that some swap had the name, and not which.

**Weighed.** Deriving every token from its payment's id keeps the swaps apart, but other wallets could no longer restore an uncollected token. Asking about the name before the swap leaves the race.
A flag for a retry in the bank's answer would not tell a copy's swap from the wallet's own, whose first answer was lost.

**Fix.** Such a swap carries a keyed hash of the payment's name as one input's witness, where other payments have their note. The bank keeps only the first witness, and the wallet reads that back
in place of the name. If it is another, the wallet makes a new swap, or says that a copy has made the payment.

**Cost.** The bank keeps one more witness for each such payment. The round trips are the same. It was not timed.

**Left.** The witness did not cover a payee's swap, or one whose inputs were archived. Both were real: [token-3](token-3-one-token-for-two-orders.md) replaced this fix.

**Test.** `a_copy_does_not_hand_out_another_invoices_token_for_one_that_is_also_paid` fails without the fix. `copies_that_send_the_same_swap_for_one_invoice_both_have_its_token` guards the honest case.
