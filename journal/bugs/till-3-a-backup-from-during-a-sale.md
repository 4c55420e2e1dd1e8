# till-3: a backup from during a sale was not noticed, and the sale gave 0 again

**Found by** a tester of the fixes to the wallet (a model), who ran `cp -a` while `receive` waited for the bank, and wrote that copy over the folder after the sale.

**How it showed.** The wallet did not scan, and gave 0 for the token a second time.

**Cause.** The stamp was renewed only when a command began. Since the fix of purse-3 it is a file's time of birth, which a write in place keeps. So a backup from the folder's
last command matched it.

**Fix.** `receive` renews the stamp again once it has its status. To do so before the report would leave a moment in which a backup has the new stamp and an unreported sale.

**Cost.** Three more syncs for each `receive`. A backup from during another command, or during a `receive` that was killed, is still taken for a snapshot if it is put back in this way
before any later command.

**Test.** `a_backup_from_during_a_sale_is_noticed_when_it_is_written_over_the_folder`, in `crates/tallow/tests/payments/statuses.rs`.
