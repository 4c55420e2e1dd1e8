# treasury-18: an acknowledgement that is sent again after a restore wipes out another payout

**Found by** a tester of the treasury (a model).

**How it showed.** Bob's melt took number 1 again, the repeated acknowledgement took it away, and no list or total showed it.

**Cause.** An acknowledgement names only a number, so it is good in any history. Only what is still owed at a recovery becomes doubtful.

**It is open.** No fix has been tried. An acknowledgement could carry the mark that covers its page, for the signer to show first.

**Test.** `an_acknowledgement_that_is_sent_again_after_a_restore_takes_no_other_payout`, which is expected to fail.
