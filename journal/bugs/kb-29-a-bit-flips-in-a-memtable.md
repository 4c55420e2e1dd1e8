# kb-29: a bit that flipped in a store's memtable freed a spent coin

**Found by** the project's own work on [fork-known-4](fork-known-4-a-changed-record-with-a-good-checksum.md), which left it open.

**Symptom.** A key changed in memory before its run was written. For up to 10 s that store said "absent", and the coin could be spent again.

**A wrong proof.** We had held that no checksum could help, since a look-up never meets the changed record, and that only a second copy of the memtable would do. But the index is made from the key
as it came, and holds only a record's number. So a look-up does meet the changed record, and merely fails to match it.

**Fix.** Each record has a guard byte, the exclusive or of its key, epoch, kind, amount and spend id. It is checked when the record is indexed, and whenever a look-up meets it. Each bucket of the index has a
parity bit, so no single flip can empty one and end a search early. A mismatch stops the store, which replays the log. The first patch guarded only the key, but a changed spend id would refuse an honest retry for good.

**Cost.** One byte for each record in memory. A memtable can hold 8 million records where it could hold 16, and has under one million.

**What is left** is the assumption in `docs/promises.md` that no node lies. A flip in a signer's verdict, or in a record before any sum covers it, leaves a state that a true history would also leave. Two flips in one
record can cancel, and a witness is checked only when its run is written. So the manual asks for ECC memory.

**Tests.** `a_key_that_has_just_changed_in_memory_frees_no_coin` flips each bit of a key, an epoch and a spend id, and `a_bucket_that_has_just_changed_in_memory_frees_no_coin` each bit of the index. Both failed before, as did
`a_key_that_changes_before_it_is_indexed_is_not_filed_where_nobody_looks`.
