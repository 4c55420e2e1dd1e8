# copy-12: settle did not wait for the scan

**Found by** an outside test on real processes, at 6da1c039.

**Symptom.** On a backup, `settle` said "this wallet has made no payment" of a locked payment made since, until another command had run the scan.

**Fix.** It finishes the scan before it says that.

**Test.** `the_first_command_on_a_backup_settles_a_payment_that_was_made_since`
