# fork-known-4: one changed record on one store frees a coin

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Five bytes of a serial's key were changed in a run, in a way that keeps the checksum, as if that had happened in memory. That zone
then cleared the coin again. `status` was green, and only the audit failed.

**Cause.** A signer takes one replica's "absent", and the leader checks only the writes since that read. Replicas are compared once a day. Closing it
would take two replicas for every read.

**It is open.** No fix has been tried.

**Test.** `a_record_that_changed_on_one_store_under_a_good_checksum_frees_no_coin`, in `crates/tallow/tests/operating/rollbacks.rs`, is marked as
expected to fail. It runs on real processes, and passes if the change breaks the checksum.
