# tinker-5: in a backup, a `send` under a withdrawal's id has that withdrawal refused

**Found by** a tester of the wallet's fixes, a model, on real processes. **It is open,** and no fix has been tried.

**How it showed.** The original ran `withdraw 21 --order mon`. The backup's first command was, by mistake, `send 5 --order mon`. The true `withdraw` then exited with 3, in 8 tries of 16. `rescan` mends it. 0.7.0 has this too.

**Cause.** By reading, a `send` that is decided before the scan has found the note is filed as a copy's, with terms that the bank never confirmed.

**A likely fix.** Let a wanted withdrawal replace such a payment.

**No test yet.**
