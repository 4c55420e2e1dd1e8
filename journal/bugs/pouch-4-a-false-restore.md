# pouch-4: a wallet that was never copied said that it was restored

**Fixed.** Found by a tester (a model), in Node and in Python.

**How it showed.** A `renew` without a network, a `send` whose reply was lost, and another `send` gave a `restored` entry and a scan.

**Cause.** The wallet looks for a copy by asking whether its next counter is signed. That question was left over from the `renew`, and was sent after the wallet's own unanswered swap had taken the counter.

**Fix.** [No question outlasts its call](../each-call-opens-the-wallet.md). Within one call a swap can overtake the question too, so the probe now begins again whenever the wallet has a swap in flight, and not only before it has asked.

**Tests.** `a_failed_renewal_and_a_lost_reply_are_no_sign_of_a_copy`, and `a_probe_that_the_wallets_own_unanswered_swap_has_overtaken_finds_no_copy`.
