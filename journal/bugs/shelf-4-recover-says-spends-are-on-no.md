# shelf-4: `recover` says that spends are "on no store" while each is on two, and forces a permanent allowance for all money ever spent

**Found by** a tester of the disks (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** several faults (each of a range's three stores loses a different run file)

**Promise:** docs/recovery.md: the verdict is "Nothing is lost" when "each range can get all of its records".

## Steps
1. Spend 1,200 coins, so that each store has the same four runs. Let the sequencers trim their logs.
2. Stop the stores, delete a different run from each, and start them.
3. Run `tallow recover`.

## Expected
Every record is still on two stores. The stores mend each other, or `recover` pools them and finds that nothing is lost.

## Got
The stores stay down. `recover` says "Some spends are in the books and on no store", refuses `--accept-loss 0`, and goes on with 3,600, three times the money outstanding. The audit then passes with every record there, but shows "3600 accepted as lost", and mints are held. The manual says that this sum "lets a thief of keys take that much unnoticed, and it can never be lowered". 2 runs of 2.

## Cause
The shortfall is worked out before anything is pooled, from each store's complete slots alone (crates/roles/admin/src/recover/plan/mod.rs:206, plan/loss.rs:64). One missing run makes all of its slots incomplete. Stores cannot mend each other, since a peer serves only complete slots (crates/roles/store/src/copy/server.rs:45).

## Control
With runs deleted from only two stores, they repair themselves and no recovery is needed.

## A fix to try
Pool first, then recount the source against the books, and ask the operator to accept only the difference.

## Test

See its [known issue](../../README.md#known-issues).
