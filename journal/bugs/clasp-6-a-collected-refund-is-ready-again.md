# clasp-6: a collected refund became `ready` again

**Found by** a tester of the wallet's fixes (a model).

**How it showed.** With the bank cut off, a request for a collected refund's evidence got 503. The refund then read `ready`.

**Cause.** Since the fix of basket-5, a payment is working while its receipts are fetched anew. The server took that for an open payment.

**Fix.** The server shows a taken payment's ending whether or not it is working. Only the evidence waits. It costs nothing.

**Test.** `a_refund_stays_collected_while_its_evidence_waits_for_the_bank`.
