# crank-4: a second restore brings back a treasury key that 0.5.0 replaced

**Found by** a tester of recovery (a model). The fix of relic-9 caused it.

**How it showed.**

1. Under 0.5.0, back up every disk and run `rotate treasury`. Do both again.
2. Restart every node with the new program, and run `status`.
3. Put back the second backups, and run `recover --accept-loss 0`. It says that no treasury key works, and none does.
4. Without rotating, put back the first backups, and run that again from the same folder.

A note of the first key now gets 200, and the report says nothing of keys. Without step 3, no key works. Before that fix, only the third key worked after each recovery.
[The manual](../../docs/recovery.md) says that a replaced key stays dead.

**Cause.** 0.5.0 recorded no replaced keys. Step 3 records the second and third, and leaves an empty list. `surviving` in protocol/src/recovery/safeguards.rs passed over an
empty list, so in step 4 nothing contradicted the first key.

**Fix.** A view that has no treasury key, and has recorded replaced keys, voids the treasury keys of each view that has recorded none of those.
A key that was made after the recovery comes with its record, and survives. Where every rotation was recorded nothing changes: each view either
has the bank's first key, which is dead already, or has recorded it.

**Turned down.** Voiding the keys of each view that lacks *some* of the record. A fork that had only replaced the feed key would then kill a new treasury key.

**Cost.** No format changes. After step 4 no key works until `rotate treasury`.

**What is left.** [pawl-1](pawl-1-a-second-restore-brings-back-a-feed-key.md).

**Test.** `a_second_restore_brings_back_no_treasury_key_that_was_replaced_without_a_record`.
