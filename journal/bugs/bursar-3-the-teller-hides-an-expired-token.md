# bursar-3: the teller hides an expired token, so its money can never be redeemed

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** A top-up was minted and never received. Once its keyset had expired, the link got `token_spent`. The treasury needs the token to redeem it, and the link was the customer's only claim.

**Cause.** The teller searched only keysets that had not expired. That rule dates from before redemptions.

**Fix.** It searches every listed keyset, and shows the token with `expired`. The page tells the customer to have it redeemed.

Once the keyset is archived, the bank restores none of its outputs. We first took that to mean that nobody had the signatures, and that only a teller which stored each token could help.

That was wrong. A mint's inputs are its deposit's records, which hold its spend id and are never archived, so the bank answers its retry at any age. The teller now repeats the mint in each archived keyset until one is answered.
All that it lacked was the public keys to unblind the answer, so the bank has a new call, `GET /v1/keys/archived/{id}`. We left `/v1/keys/{id}` alone, since wallets take its refusal as the sign that a keyset is gone.

**Cost.** One more request for each expired keyset that comes after the token's. A refund from before tickets that was collected through another link gets `untraced`.

**Tests.** `a_link_gives_its_expired_token_until_that_is_redeemed` and `a_very_late_repeat_is_not_refused_and_calls_no_unspent_token_spent`. The second used to assert a false `token_spent`, and then `untraced`.
