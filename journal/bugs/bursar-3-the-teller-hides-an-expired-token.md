# bursar-3: the teller hides an expired token, so its money can never be redeemed

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** A top-up was minted and never received. Once its keyset had expired, the link got `token_spent`. The treasury needs the token to redeem it, and the link was the customer's only claim.

**Cause.** The teller searched only keysets that had not expired. That rule dates from before redemptions.

**Fix.** It searches every listed keyset, and shows the token with `expired`. The page tells the customer to have it redeemed.

Once the keyset is archived, the teller can still derive the coins' secrets, so it asks whether they are spent. It says `token_spent` only if they are, and otherwise `untraced`.

It cannot give the token then. The bank has dropped the records of those outputs, and signs only what a record shows to be paid for. The teller stores nothing, so nobody has the signatures but a customer who copied the token.
A teller that kept each token would mend this, and would hold its customers' money on disk. That was not tried.

**Cost.** One more restore request for each expired keyset that comes before the token's. A refund from before tickets that was collected through another link now gets `untraced`, since the teller cannot tell that from an archived one.

**Test.** `a_link_gives_its_expired_token_until_that_is_redeemed` and `a_very_late_repeat_is_not_refused_and_calls_no_unspent_token_spent`. The second used to assert the false `token_spent`.

**No test yet** shows what is left.
