# latch-2: a payee with good but unsorted signatures was told to wait until anyone could take its coins

**Found by** a tester of the lock checks (a model). The fixes of api-9 and steady-2 made it together.

**How it showed.** 274 coins locked 3 of 5, with a locktime and no refund keys, and signatures out of order, got 503, `locktime`. They had got 10001 and the advice to send fewer.

**Cause.** The pass in key order failed, and the lock then counted as opened by its refund, which needs no key. But that pass cannot show that the payee's terms are unmet.

**Fix.** A lock that is checked in key order does not open by a refund without keys. So those bytes are refused at every time, which keeps the refusal final. A witness with no signature is never checked that way.

**Cost.** After the locktime, such a request must leave out its useless signatures, as in 0.3.0.

**Later.** The rule on order [has gone](hasp-1-the-order-of-signatures-again.md), and this fix with it. Those signatures now clear.

**Test.** `a_payee_with_unsorted_signatures_is_never_told_to_wait_until_anyone_can_spend`.
