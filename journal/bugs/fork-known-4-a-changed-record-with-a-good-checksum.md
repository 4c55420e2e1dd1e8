# fork-known-4: one changed record on one store frees a coin

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Five bytes of a serial's key were changed in a run, in a way that keeps the checksum, as if that had happened in memory. That zone
then cleared the coin again. `status` was green, and only the audit failed.

**Cause.** A signer takes one replica's "absent", and the leader checks only the writes since that read. Replicas are compared once a day. Closing it
would take two replicas for every read.

**It is open, and no complete fix exists** while one replica of a range is enough to clear payments. The bank promises that, and a recovery rests on it. Let only the changed
replica be up. Its files, with their checksums, are byte for byte what it would have written had the other key been spent. The log is trimmed, the books count the same amount,
and no other node keeps keys. So the bank cannot tell this history from one in which the coin is unspent, and in that one it must clear it. A stronger checksum would stop the
script, and not the fault that it stands for, which comes before any checksum is taken.

**What would narrow it,** and was not built:

| Measure | It leaves | It costs |
|---|---|---|
| Take "absent" only from two replicas, while two are up | Every time that only one is, and the same bad bit in a signer, which decides alone | Twice the look-ups, and a round trip between zones before every claim |
| Have the log carry a digest of each range, and check each run against it as it is written | Any change after that, as in the script, or while a block is cached | A new format for the log and the feed |

**Test.** `a_record_that_changed_on_one_store_under_a_good_checksum_frees_no_coin`, in `crates/tallow/tests/operating/rollbacks.rs`, is marked as
expected to fail. It runs on real processes, and passes if the change breaks the checksum.
