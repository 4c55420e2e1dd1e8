# crank-4: a second restore brings back a treasury key that 0.5.0 replaced

**Found by** a tester of recovery (a model). It is **open**, and the fix of relic-9 caused it.

**How it showed.**

1. Under 0.5.0, back up every disk and run `rotate treasury`. Do both again.
2. Restart every node with the new program, and run `status`.
3. Put back the second backups, and run `recover --accept-loss 0`. It says that no treasury key works, and none does.
4. Without rotating, put back the first backups, and run that again from the same folder.

A note of the first key now gets 200, and the report says nothing of keys. Without step 3, no key works. Before that fix, only the third key worked after each recovery.
[The manual](../../docs/recovery.md) says that a replaced key stays dead.

**Cause.** 0.5.0 recorded no replaced keys. Step 3 records the second and third, and leaves an empty list. `surviving` in protocol/src/safeguards.rs passes over an
empty list, so in step 4 nothing contradicts the first key. By reading, feed keys go the same way.

**A fix to try.** Let a view whose list a recovery has emptied count against each list whose own view lacks some of its `replaced_keys`. A key that was made after
that recovery has them all, and survives. An empty list of feed keys can also mean that there never was one, so that needs a mark of its own.

**Test.** None yet. It fits in recover/tests/safeguards.rs, with `TreasuryKeysUnrecorded`.
