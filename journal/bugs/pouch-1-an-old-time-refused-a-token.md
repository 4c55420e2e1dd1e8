# pouch-1: an open wallet went by an old time, and refused a good token as locked

**Fixed.** Found by a tester (a model), in Node and in Python.

**How it showed.** A token whose locktime had passed got `invalid_token` on every call, with no request sent. After eight idle days, `pay` also refused a ten-minute lock as over a week long, or locked the coins for a week.

**Cause.** The wallet judged by the last time that it had heard, however long ago. A command had the same fault with the time of a gateway that was cut off.

**Fix.** Each call [begins from the stored rows](../each-call-opens-the-wallet.md), which hold no time. The two verdicts that an old time makes false, "still locked" and "locked for too long", also wait for a time that the gateway has confirmed.

**Tests.** `a_token_is_received_as_soon_as_its_locktime_has_passed`, and `a_cut_off_gateways_time_refuses_no_token_as_locked`.
