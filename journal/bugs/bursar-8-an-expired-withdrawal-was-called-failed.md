# bursar-8: a withdrawal whose coins expired was called `failed`, though its money came back

**Fixed.** Found by a tester (a model), whose server was off until the coins of an unsent melt had expired.

**How it showed.** The withdrawal was `failed`, which the manual explains as money that cannot come back. The shop had all its coins redeemed, and no event had the fee of the withdrawal's swap.

**Cause.** That ending dated from before expired coins could be redeemed.

**Fix.** The withdrawal is called off, with the event `withdrawal_cancelled` and the fee that was charged. Its coins count as expired. One that an earlier release has ended stays `failed`.

**Test.** `a_withdrawal_whose_coins_expire_before_its_melt_is_called_off_with_its_fee`.
