# spool-4: A recovery carries out half of a tail's rejection: the refund is minted, but is in no feed, and the books still owe the payout

**Found by** a tester of the fixes to recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 3. **Needs:** several faults (a follower is behind, the power fails, the leader boots late; no disk is lost), and `recover --accept-loss 0` before the rejection expires

**Caused by a fix:** no. It is what b1cbbfc1 left of trace-8.

**Promise:** docs/treasury.md: a refund "is a new deposit", and the feed "lists every recorded deposit". A recorded rejection gets 200 even once it has expired.

## Steps

1. Melt 1,024. One follower is paused. Reject the payout, with an expiry 35 s away. Only the leader writes the claim, and the power fails.
2. Recover without the leader. The feed offers the payout.
3. The leader returns with its alarm. Recover again, and run `resume-mints`.
4. After the expiry, send the same rejection, and mint the refund.

## Expected

The rejection has happened whole, or not at all.

## Got

The rejection gets 403, but the refund is minted. The deposit feed has no refund. The payout feed calls the payout rejected, while `audit` passes with "1024 to be paid out" and one doubtful payout.

## Cause

As in spool-3, `Verdict::read` pools the money without the listing. Nor does the `PayoutStep` reach the lead's books.

## Control

No follower is behind, so the tail is dead. The rejection gets 403, the refund is unpaid, and the payout is offered.

## A fix to try

Drop an unproven rejection whole, since the core system repeats each that it saw succeed.

## Test

See its [known issue](../../README.md#known-issues).
