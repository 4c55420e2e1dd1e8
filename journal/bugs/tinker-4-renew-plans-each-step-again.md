# tinker-4: `renew` after a restore takes four times the processor time

**Found by** a tester of the wallet's fixes, a model, on real processes. **It is open,** and no fix has been tried.

**How it showed.** With coins in five earlier keysets, Node took 29 s and 163 requests, where 0.7.0 took 7 s and 70. The answers were right.

**Cause.** By reading, [each call now opens the wallet anew](../each-call-opens-the-wallet.md). `renew` is a loop of such calls, so each step asks for the keysets and the time, blinds the outputs of four walks, and sends one.

**A likely fix.** Send every planned request in one step.

**No test yet.**
