# wallet-6: one token counts for two invoices

**Found by** a tester of the wallet (a model).

**How it showed.** A coin was locked to the second invoice's key, with a locktime that had passed, and paid the first. A copy of the shop gave 5 for
both.

**Cause.** `was_paid_by` looked at whose key the lock named, and not at whether that key had signed.

**Fix.** It reads the receipts' witnesses. When the copy's swap repeats the lost one's there are no receipts afterwards, so the deal keeps those of
its first look.

**Cost.** A spent token's file holds its receipts twice.

**Test.** `a_lock_names_an_invoice_only_if_its_key_signed`.
