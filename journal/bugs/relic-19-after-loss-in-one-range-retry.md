# relic-19, kb-22: after a loss in one range, a retry gets 200 while its coins stay unspent, or 11003 for its own outputs

**Found by** a tester of recovery (a model). Both are fixed for what this release writes. The cases below have **no fix**.

**How it showed.** Every log was lost, and one of two ranges went back to backups. The retry of a swap of 16 coins got 200, and five of them were still unspent. Twelve retries of one coin got 11003 for their own outputs.
All of those coins cleared again, within the accepted loss.

**Cause.** A retry was signed on one input's record, and wrote none of the missing ones. An output's record did not name its spend.

**Fix.** A retry [writes all that is missing](../torn-spends.md), outputs and revoked coins too. Each output has a tag of its spend.

**Tests.** `whatever_is_lost_of_a_swap_its_retry_writes_all_of_it_in_one_claim`, `a_retry_spends_freed_coins_that_are_revoked_or_expired` and `a_retry_makes_a_torn_swap_whole`, which failed before.

## What has no fix

Each case needs a loss that an operator has accepted, and costs no more than the spends that it took.

### An output of 0.6.0 or earlier (relic-19)

In one bank, coin A paid for output X, and only X's record is left. In another, coin B paid for X, and only X's record is left. That record has no tag, so the two hold the same bytes.
A swap of A for X must get 200 in the first. In the second it must get 11003, since a 200 would burn A for a coin that its owner already has. No upgrade can add the tag, since no record links an output to its spend.

Since neither answer is safe, a bank that has accepted a loss gives both a 503. Release 0.7.0 gave both 11003, which contradicted the first bank's earlier answer.
The cost is that a wallet which reuses such an output gets no 11003 to skip ahead by, until the operator's `rotate seed` gives it a new keyset. `a_request_that_may_be_the_retry_of_an_earlier_releases_spend_is_not_refused` shows the 503.

The same holds for a melt's outputs in the books. Such a quote also reads `PAID`, though its payout may be lost. The coins are unspent in both banks, so send them with new outputs or a new quote.

**Test.** `a_retry_is_known_by_an_output_that_an_earlier_release_wrote`, which is marked.

### A lost sale, or a lost payout (kb-22)

In one bank, a swap collected sale N, and the range with N's record is lost. In another, the same swap named no sale. The spend id covers no name, so the two hold the same bytes.
A new swap that names N must get 90002 in the first, and 200 in the second.

A retry does not write the name either. The same two banks get the retry with N. The manual says that a retry records no name, and in the second bank a 200 that recorded N would refuse N's real payment for good.
Writing more copies of a name would only move the case to a loss that takes them all.

A quote whose payout is lost takes other coins too. In one bank the first melt's coin is on record, and in another the loss has freed it. A request with other coins names neither, and no record leads from a quote to its coins.
The first bank should refuse it. The second should not, since its customer has paid nothing and is owed nothing. [Either answer costs one of them](../torn-spends.md#a-quote-whose-payout-is-lost). The core system pays each quote once.

So after an accepted loss, let a shop's own records say whether an order is paid, and repeat a melt before paying its quote with other coins.

**Test.** `a_sale_whose_name_is_lost_is_not_collected_again`, which is marked.

### A melt of 0.5.0 or 0.6.0 that cannot be made whole

Release 0.5.0 wrote no tabs, so nothing finds its payout by the quote. A bank that has the payout and one that has lost it answer every look-up of the retry alike. The first must not file it again, and the second must not take
a freed coin without filing it. So the retry writes nothing. Reading every payout that was ever filed would tell, but anyone could then start that search with one request, and only melts from before the upgrade to 0.6.0 would gain.

A melt of 0.6.0 can lose its allotment and keep an input. A bank that signed the blanks in the retry's order then looks like one that signed them in another. The first owes that change, and the second has given it already.
So the retry takes no freed coin, and gives no change.

**Tests.** `a_retry_takes_no_freed_coin_for_a_payout_that_it_cannot_file` and `a_retry_of_an_earlier_release_takes_no_freed_coin_without_giving_its_change` guard the safe answers.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Give 503 in place of 11003 for an output without a tag, after a loss.** That is true in both banks, but it never ends, and wallets find their next free counter by 11003. It was declined at first, since the coins stay unspent. It has since been built, because a refusal makes a wallet drop coins that it was given.
- **Have a retry write its sale's name.** The spend id covers no name, so any old swap could be repeated with a name, and use it up for nothing.

**Verdict:** each case stands. All need an accepted loss, which the promises except.
