# fork-4: a treasury command overwrites the newer mark that another has kept

**Found by** a tester of forks and recoveries (a model).

**How it showed.** A slow `deposits` that began before a payout and ended after a restore wiped out the only evidence, and the payout was made twice.

**Cause.** The file was read at a command's start and written at its end, with no lock.

**Fix.** A mark replaces only the one that was shown for it. Comparing marks offline cannot do that, since a restored bank's are greater. Our first version held
a lock across the call to the bank, which caused [signer-2](signer-2-a-suspended-command-holds-the-lock.md).

**Cost.** A command that finds the file changed asks once more.

**Test.** `a_slow_command_shows_the_mark_that_a_quicker_one_has_kept_meanwhile`, which failed before.
