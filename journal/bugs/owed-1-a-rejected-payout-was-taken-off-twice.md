# owed-1: a rejected payout was taken off what is owed twice

- **Found by** reading, while testing [pool-5](pool-5-a-pooled-refund-was-not-listed.md), before any release had refunds.
- **How it showed.** Payouts of 10, 20, 30 and 40 were made, the first and third rejected, and the first two acknowledged. `payouts_owed` was 30, and should have been 40. No fault was needed.
- **Cause.** The ledger kept one sum of the rejected payouts that awaited acknowledgement, and cleared it only when the last of them was acknowledged.
- **Fix.** It keeps each one's number and amount, 16 bytes, until that one is acknowledged.
- **Limit.** It keeps 10,000, which is when the alarm `payouts` sounds. Older ones share a sum as before, so an acknowledgement that ends among those leaves the figure too low until one passes them.
- **Test.** `a_rejected_payout_is_taken_off_what_is_owed_only_until_it_is_acknowledged`.
