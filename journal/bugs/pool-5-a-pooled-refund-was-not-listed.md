# pool-5: a pooled refund was neither listed nor counted

- **Found by** a tester on real processes (a model), before any release had refunds.
- **How it showed.** Only a fork had rejected a payout. After pooling, its refund could be minted once, but it was absent from the deposit feed and from `payouts_rejected`, and still counted in `payouts_owed`.
- **Cause.** Pooling keeps a refund's money, and not its listing, since forks reuse the feed's numbers. The rejection must be sent again, and two things then went wrong.
  `payouts` and `doubtful` repeated a noted rejection only if the bank offered its payout. And a repeated rejection that found the money took it that the ledger had counted it.
- **Fix.** The commands also repeat a noted rejection of a payout that reads as rejected. A rejection that writes a listing is counted, unless a loss has left the books with more listings than the stores have.
- **Cost.** One more call for each rejected payout that a command reads.
- **What remains.** If the bank has also lost listings, or the first range goes on from the fork's own store, nothing tells whether the ledger has counted the rejection. `resume-mints` then corrects `payouts_rejected`, and
  `payouts_owed` includes the payout until it is acknowledged. It is never offered.
- **Test.** `a_refund_that_only_a_pooled_history_made_is_listed_and_counted`.
