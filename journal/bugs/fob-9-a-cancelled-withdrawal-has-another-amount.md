# fob-9: `withdrawal_cancelled` had the wrong amount

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Sell for 100 and take a backup. Put a withdrawal of 60 whose swap is lost, and take another. Serve the first and withdraw 93, and then serve the second.
It called the withdrawal of 60 off, with an event whose amount was 1.

**Cause.** The event is that of the swap of one coin which calls a payment off, and had that coin's value.

**Fix.** The feed gives such an event the withdrawal's amount as it reads it. That costs one more row for each event of a refresh.

**Test.** `a_withdrawal_that_is_called_off_has_its_own_amount_in_the_feed`.
