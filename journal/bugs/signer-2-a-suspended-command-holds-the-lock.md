# signer-2: one suspended treasury command hangs every other

**Found by** a tester of the fixes to the signer and the treasury (a model).

**How it showed.** After Ctrl-Z on one command in an outage, every other waited for good. Eight that began in an outage of 32 s gave seven statuses of 4.

**Cause.** Our fix of fork-4 held a lock across the call to the bank, and looked at its time limit only once it had the lock. 0.3.0 did not have this.

**Fix.** The lock covers only comparing and writing the file, and the wait for it ends. A command that finds the file changed shows the new mark.
We had rejected that as quadratic, but it need not loop: if the file changes twice, the second writer asked after our answer, and its mark will do.

**Cost.** At most two calls for each mark. A command that is suspended in the middle of its write makes the others give 4, and they say why.

**Test.** `a_command_that_is_suspended_while_it_waits_for_a_mark_holds_up_no_other`, which failed before.
