# patron-7: a payment that was never posted was listed as sent

Found by a tester (a model), in the library.

**Fixed.** After a lost reply, `renew` made a request's token, and `open` called it `sent`. Only `pay` posts a token, so the app had no cause to do what was left. A payment whose request names an address is now
`pending` until its payee has accepted it. Test: `a_payment_is_listed_as_pending_until_its_payee_has_accepted_it`.

**Open.** With a fee of over 1 for each coin, `available` counts coins that are worth less than their fee, and so buy nothing. No fix was tried, since `Balance` has no other name for such money. `a_coin_that_is_worth_less_than_its_fee_is_not_available` is expected to fail.
