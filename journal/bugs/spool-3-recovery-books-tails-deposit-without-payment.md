# spool-3: A recovery books a tail's deposit without its payment id, so one payment is still minted twice

**Found by** a tester of the fixes to recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (a follower is behind, the power fails, the leader boots late; no disk is lost), and `recover --accept-loss 0`

**Caused by a fix:** no. It is what b1cbbfc1 left of trace-1: the second report now comes after the recovery.

**Promise:** docs/treasury.md, status 5 (90001): "This payment has funded another request". A payment funds one request.

## Steps

1. One follower is paused. Report a payment for one request. Only the leader writes the claim, and the power fails.
2. Recover without the leader. It returns with its alarm, so recover again, and run `resume-mints`.
3. Report the same payment for a second request, then for the first, and mint both.

## Expected

One report gets 90001, and one mint clears.

## Got

Both reports and both mints get 200: 2,048 for a payment of 1,024. `audit` passes. The manual has the core system repeat only deposits that succeeded, and this one got no answer.

## Cause

crates/roles/admin/src/recover/carry_out/tails.rs, `Verdict::read`, leaves out every write of a `NUMBERED` epoch. Only the item has a number, but the records of the payment id and of the request go too.
That is the third shared cause in notes-trace.md. `Lot::with_feeds` should do the same to a rival's committed deposits.

## Control

No follower is behind, so the tail is dead. The first request's report gets 90001, and it stays unpaid.

## A fix to try

Pool the payment id's record with the money, and have a repeated report list what lacks an item. Or drop an unproven deposit whole, since the core system repeats each that it saw succeed.

## Test

None yet.
