# wallet-7: a freeze makes an invoice unpayable

**Found by** a tester of the wallet (a model).

**How it showed.** `pay` gave 4, the keyset was frozen, and the next `pay` gave 3. So did every one after the thaw.

**Cause.** A payment that found itself short was closed as `NotPaid`, under the invoice's id. Any refusal of its swap, and a lock that had become too
long, did the same.

**Fix.** Such a closing is a false start: no token exists, so `payment_for` passes over it, in old folders too. The command gives its order again, so
the one place that turns a shortage into 1 or 4 decides. A payment that `settle` called off stays closed. Keeping the payment open through the freeze
was the other choice, but it needs a new state, and would make a token long after its user had left.

**Cost.** A payment that fails after it began gives 1 or 4, not 3.

**Test.** `an_invoice_whose_payment_a_freeze_stopped_is_paid_after_the_thaw`, `a_payment_that_meets_a_freeze_gives_4_and_then_its_token`.
