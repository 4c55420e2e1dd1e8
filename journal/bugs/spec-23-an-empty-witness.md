# spec-23: a witness of `{}` spoiled a cdk payer's status queries

**Found by** a tester of the specification and stock wallets (a model).

**Symptom.** After a payee spent an expired lock with the witness `{}`, every `check-pending` of the payer failed.

**Cause.** The bank kept any witness that its own parser reads. cdk needs `preimage` or `signatures`, and rejects the whole reply otherwise.

**Fix.** A witness with neither is not kept. It proved nothing, so this costs nothing. One that is already on record is still shown, since receipts have been signed over it.

**Test.** `a_witness_that_cdk_cannot_read_is_not_kept`.
