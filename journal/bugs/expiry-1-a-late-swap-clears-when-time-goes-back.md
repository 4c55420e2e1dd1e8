# expiry-1: a swap that was refused as late clears when log time goes back

**Found by** the market, once its orders had expiries: seeds 20, 67 and 78 of a build that no commit replays. In each, wrong clocks took log time back.

**How it shows.** An order expires, and its token is refused. Two sequencers' clocks then jump back, and a delayed copy of the shop's swap clears. The shop says "expired" and has the money,
which a scan finds. The payer's `settle` proves that.

**Cause.** The bank judges a name's expiry by log time, which can go back.

**Fixed in the wallet.** No new swap is sent once the shop's time is past the expiry. We also had an offer wait for its unanswered swap, and undid that: it then stayed open for as long as swaps got no answer.

**Fixed in the bank,** for a copy of a request that is still on its way after its refusal. Before log time goes back, the leader logs how far it had got, and no leader appends a claim whose deadline is before that.
Such a swap gets a 503, and 90003 again when time returns. It is not refused, since the later time may have been the wrong one. For that case `confirm-time` lowers the note, and a time that was never measured is not noted.
The note is an entry of a new kind, because old logs have rewinds whose effect must not change.

**Cost.** While wrong clocks hold time back, an order that expires before the time once reached cannot be paid. An operator who confirms the earlier time, or a restore, still makes a refused name good again.

**Tests.** `a_sale_that_was_too_late_stays_so_when_an_operator_sets_time_back`, and `an_offer_stays_unpayable_when_the_banks_time_goes_back` against the wallet tests' model of the bank.
That an operator could lower the note was [kb-16](kb-16-a-confirmed-time-revived-a-late-sale.md), and is fixed.
