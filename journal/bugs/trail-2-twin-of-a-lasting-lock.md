# trail-2: a coin of 1 destroyed a token that was locked to the wallet's key

**Found by.** Testers of the clients (models).

**How it showed.** A stranger who had seen a stock wallet's token of 4,096 paid the shop with a cheap twin. The real token
was then refused for ever.

**Cause.** The lasting key signed for any coin, and a signature covers only the secret.

**Fix.** The lasting key signs for a coin whose nonce does not name it only under `receive --locked-to-key AMOUNT`, and only
if the token is worth that much. So strangers' text is never signed for, and a twin of an expected payment has to bring its
whole amount. The merchant's server never signs with that key. The cost is that such tokens need the option.

Two other fixes fail on paper. Signing for the amount of any `--invoice` lets the stranger hide the twin in the price of
something that he buys. Letting the bank honour both coins turns destruction into theft, since the twin's witness is public
(NUT-07) and opens the real coin. No wallet can tell a twin from an honest coin, so a user who expects two such payments
still trusts each payer not to have seen the other's token.

**Test.** `the_lasting_key_signs_only_for_a_token_of_the_amount_that_is_expected`.
