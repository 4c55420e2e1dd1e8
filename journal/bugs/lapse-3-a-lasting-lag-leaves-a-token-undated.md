# lapse-3: a lasting lag leaves a token without a deadline

**Found by** `tallow-sim 162 --market` at df8bf16b.

**How it shows.** Burned: user 11 let an uncollected token expire, although its wallet did its upkeep every second.

**Cause.** Since [lapse-1](lapse-1-a-fresh-token-is-taken-back.md), a wallet dates no payment while the bank's time lags by a quarter or more of what is left of new coins' life.
That assumed that such a lag ends soon. Here it stayed at 9 or 10 s, with coins that last 36 s, from before the token was made until it expired.
So the payment never got a deadline, and was never taken back.

**Fix.** Under such a lag, upkeep dates a payment once the last tenth of its life has begun by the bank's own time, and so takes it back.
A time that is too early can only put that off, so lapse-1 stays fixed.

**Test.** `a_token_is_taken_back_though_the_banks_time_lags_for_all_its_life`.
