# treasury-17: "None that your core system had saved is lost", though one was

- **Found by** a tester of the treasury (a model), on real processes.
- **How it showed.** A restored bank gave number 1 to a second payout before the treasury's mark stopped it. `recover` then named no lost payout.
- **Cause.** The lost numbers were taken to begin after the surviving books' last, which holds only if those books are a prefix of the lost history.
- **Fix.** They are sure to be one only if each lost mark continues their last term. Otherwise the numbers begin after the last acknowledgement, since
  the core system's mark stops a restored bank before it can acknowledge anything. The range is then worded as "any with a number from".
- **Rejected.** Beginning at zero is safe too, but after nearly every restore it would name every payout that the bank ever made.
- **Cost.** Payouts that were owed at the backup are now often in the range, though they are not lost. They are on the doubtful list. A core system that
  acknowledges without showing its mark can still hide one. A loss uses one more bit on disk.
- **Test.** `a_payout_number_that_the_surviving_books_have_used_again_is_named_as_perhaps_lost`.
