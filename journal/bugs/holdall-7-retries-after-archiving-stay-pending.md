# holdall-7: after a keyset is archived, the library's retries stay pending

**Found by** a tester (a model), with the Node package and a bank with short epochs.

**How it shows.** Once a payment's keyset is archived, a repeated `withdraw`, and a restored wallet's repeated `send`, give `pending`. The reason
is the raw body of a 503. The manual says to repeat such a call, where `untraced` would tell the app to ask the other party. The balance of that
withdrawal's wallet added up to 64 of 100. The call is never reported as done or refused.

**Cause.** Not traced. It is not known whether `tallow wallet` does the same.

**No test yet.**

Smaller points from the same test are open too. A repeated payment request under a second id is called an id with other terms. A lock's time is shown in
seconds since 1970. A restored payee says that a token which it took for another order went to "a spend that no invoice names". Python takes `True` for an amount of 1.
