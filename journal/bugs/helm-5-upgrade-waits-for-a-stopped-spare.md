# helm-5: `upgrade` waits for a spare signer that is stopped during the switch

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** The command waited ten minutes and exited with 1, though the bank had switched and `status` passed. Running it again ends well.

**Cause.** `await_return` leaves out the nodes that may stop only in a resumed run.

**A likely fix.** Leave them out in a first run too.

**No test yet.**
