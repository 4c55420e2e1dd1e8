# tinker-4: `renew` after a restore took four times the processor time

**Fixed.** Found by a tester of the wallet's fixes, a model, on real processes.

**How it showed.** With coins in five earlier keysets, Node took 29 s and 163 requests, where 0.7.0 took 7 s and 70. The answers were right.

**Cause.** [Each call opens the wallet anew](../each-call-opens-the-wallet.md). `renew` is a loop of such calls, so each step asked for the keysets and the time, blinded the outputs of four walks, and sent one.

**Fix.** Steps with no other call or writer between them are one call. A step gives no verdict, and any call that does still opens the wallet anew. A step asks for the keysets and the time again if they are over 3 s old.
That age now goes by the wall clock, since a monotonic one may stand still while a phone sleeps. No test covers that choice of clock.

We did not send all four walks' requests in each step. Each answer plans the next request, so half of the blinding would still be wasted, and other calls would wait four times as long.

The tester's case now takes 8.3 s and 67 requests, in one run on a busy machine.

**Cost.** An app that calls `balance` between every two steps still pays the old price.

**Test.** `a_restore_in_steps_asks_what_it_would_ask_in_one_call`.
