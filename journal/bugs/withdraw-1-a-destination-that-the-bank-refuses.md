# withdraw-1: a withdrawal to a destination that the bank refuses never ends

**Found by** a tester of the new wallet (a model), on real processes, before it was released.

**How it showed.** `withdraw` to a destination with a carriage return made its token, and then gave 4 for ever, as did every `balance`.

**Cause.** The wallet checked only the length. The bank refused the melt with 10000, which the wallet takes for a proxy's answer when it believes its request sound.

**Fix.** Wallet and bank share one check, `MeltQuote::is_destination`, and the wallet makes it before anything starts.

**Cost.** None.

**Test.** `a_destination_that_the_bank_would_refuse_starts_nothing`.
