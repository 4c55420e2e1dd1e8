# treasury-18: an acknowledgement that is sent again after a restore wipes out another payout

**Found by** a tester of the treasury (a model).

**How it showed.** Bob's melt took number 1 again, the repeated acknowledgement took it away, and no list or total showed it.

**Cause.** An acknowledgement names only a number, so it is good in any history. Only what was still owed at a recovery became doubtful, on the belief that
the core system's mark stops a restored bank before any acknowledgement. It stops it before any *new* one.

**Fix.** The ledger keeps the payouts of the latest acknowledgement until the next. A core system shows its mark before it acts on another page, so at most
one acknowledgement can cross a restore. Where the surviving books may have run on from a restore, those payouts become doubtful too, and the numbers that
may be lost begin with them. They stay in the list that held the owed ones, so the encoding is the same.

The first idea was an acknowledgement that carries its mark. That would have left every existing core system exposed.

**Cost.** The ledger holds up to 10,000 more payouts. After an ordinary restore the doubtful list has one batch that the core system has already, and
`recover` says "any with a number from" where it gave exact numbers. The ledger does not record when an acknowledgement was made, so it cannot tell one from
before the backup. A core system that has two different acknowledgements in flight across a restore is covered only for the higher.
The same goes for one that shows no mark between pages ([ledger-3](ledger-3-a-second-page-drops-the-first.md)). The first form of this fix also changed what old
entries do ([ledger-2](ledger-2-an-old-entry-got-a-new-effect.md)).

**Tests.** `an_acknowledgement_that_is_sent_again_after_a_restore_takes_no_other_payout`, which failed before, and
`the_payouts_of_the_latest_acknowledgement_are_doubtful_unless_the_lost_history_shares_them`.
