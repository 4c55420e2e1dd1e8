# bursar-11: no command printed an issued token once it had expired

**Found by** a tester, a model, in 0.7.0.

**How it showed.** A token went astray, and expired. `treasury redeem` needs that token, and the manual forbids paying for it another way.

**Cause.** `issue` withheld an expired token, which was right before coins could be redeemed.

**Fix.** The repeat of the order still exits with 3, since the token is not spendable, but prints it. `--uncollected` still leaves it out, since programs pass on whatever that prints as money.

**Test.** `an_issued_token_that_expired_uncollected_is_printed_for_its_redemption`.
