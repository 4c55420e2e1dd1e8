# treasury-4: with two keepers of marks, a restored bank passes the core system's mark

**Found by** a tester of the treasury (a model).

**How it showed.** After a restore an operator ran `tallow issue`, whose folder knew nothing of the lost history. The core system's mark then got 200 and a
new one, and payout numbers were used again.

**Cause.** All shown marks were filed under one source, which kept the greatest. Marks order only within one history. The restored bank had held an election,
so any of its marks was greater than the lost one.

**Fix.** Each shown mark is its own source, and is forgotten only when a barrier that carried it has been answered. See
[treasury-1](treasury-1-a-stopped-bank-is-deaf-to-the-mark.md). Keeping the greatest of each term would have been smaller, but hides a term that was written twice.

**Cost.** Up to sixteen more marks in a signer's messages, for the length of a barrier.

**Tests.** `a_mark_of_the_restored_history_does_not_displace_one_of_the_lost` and `marks_that_the_leader_holds_are_not_kept_for_ever`. Both failed before.
