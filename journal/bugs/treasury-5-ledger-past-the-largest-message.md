# treasury-5: doubtful payouts made a bank unrecoverable

**Found by** a tester of the treasury (a model), who went through nine unknown losses, each with 10,000 payouts owed.

**How it showed.** The ninth `tallow recover` went round and round, and the bank stayed stopped.

**Cause.** Doubtful payouts are kept for ever, and the order that begins a generation holds the whole ledger. At 17.6 MB the transport dropped it.

**Fix, cost and test.** Those of [store-3](store-3-too-many-keysets.md): the transport no longer limits what operators, sequencers, stores and signers send.
