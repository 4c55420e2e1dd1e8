# pool-5: a pooled refund was neither listed nor counted

- **Found by** a tester on real processes (a model), before any release had refunds.
- **How it showed.** Only a fork had rejected a payout. After pooling, its refund could be minted once, but it was absent from the deposit feed and from `payouts_rejected`, and still counted in `payouts_owed`.
- **Cause.** Pooling keeps a refund's money, and not its listing, since forks reuse the feed's numbers. The rejection must be sent again, and two things then went wrong.
  `payouts` and `doubtful` repeated a noted rejection only if the bank offered its payout. And a repeated rejection that found the money took it that the ledger had counted it.
- **Fix.** The commands also repeat a noted rejection of a payout that reads as rejected. A rejection that writes a listing is counted, unless a loss has left the books with more listings than the stores have.
- **Cost.** One more call for each rejected payout that a command reads.
- **What that left.** If the bank had also lost listings, or the first range went on from the fork's own store, nothing told whether the ledger had counted the rejection. With payouts of 64 and 16, and the first rejected,
  a test of the six cases gave a `payouts_owed` of 80 in two. It gave 0 in a third, in which the stores had lost the whole refund and the ledger took it off twice.
- **Second fix.** The ledger now knows which unacknowledged payouts are rejected, as [owed-1](owed-1-a-rejected-payout-was-taken-off-twice.md) needed. So a repeat counts once, and one that finds its refund listed but its payout owed tells the ledger.
  `payouts_rejected` and `paid_out` still wait for `resume-mints`, like all totals of deposits after a loss.
- **Tests.** `a_refund_that_only_a_pooled_history_made_is_listed_and_counted` and `a_repeated_rejection_leaves_the_same_owed_whatever_a_loss_took_of_the_first`.
