# bursar-15: a payout's quote passed for seed words

**Found by** a tester, a model, in 0.7.0.

**How it showed.** After a melt to `ЭЭЭЭЭЭЭЭЭЭЭЭ`, `treasury reject --quote` refused to run.

**Cause.** The quote has its destination in hex, here `d0add0add0…`, and the guard against secrets on the command line read "add" as a seed word each time.

**Fix.** The guard leaves out `reject`, whose arguments are a number and a quote.

**Test.** `a_payouts_quote_is_not_taken_for_seed_words`.
