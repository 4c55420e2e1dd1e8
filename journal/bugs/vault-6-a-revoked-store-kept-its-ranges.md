# vault-6: a recovery left the ranges on removed stores, which running signers refuse

- **Found by** a tester of backups (a model), on real processes.
- **How it showed.** The backups were of stores that had since been replaced, and the signers had kept their disks. The generation began, but no payment cleared, and `recover` waited for a signer for ever.
- **Cause.** A removed store that alone has some records stayed listed, and kept its ranges. A node that has seen a revocation keeps it for good.
- **Fix.** It stays listed and is the source, but its ranges go to a store of its zone that answers, which copies from it as after any move. So no payment rests on a revoked store's word.
- **Considered.** Doing so only if some signer knows of the removal. One that has restarted refuses the store and has no view that says so.
- **Cost.** Payments wait for one copy of each such range.
- **Left, by reading.** A new store that has itself kept the revocation refuses to copy. It then has a disk from after the removal, and as a rule the records.
- **Test.** `a_removed_store_is_never_a_source`. It is now only read, and is not listed again.
