# fork-4: a treasury command overwrites the newer mark that another has kept

**Found by** a tester of forks and recoveries (a model).

**How it showed.** A slow `deposits` that began before a payout and ended after a restore wiped out the only evidence, and the payout was made twice.

**Cause.** The file was read at a command's start and written at its end, with no lock.

**Fix.** Reading the file, showing its mark and saving the answer are one step under a lock, so a mark is replaced only by one that the bank has shown to
cover it. Comparing marks offline cannot do that, since a restored bank's are greater. Trying again whenever the file has changed needs no lock, but costs the
square of the number of commands.

**Cost.** Commands take turns for a barrier and a synced write. In an outage those that have waited 30 s for their turn give 4.

**Test.** `a_slow_command_shows_the_mark_that_a_quicker_one_has_kept_meanwhile`, which failed before.
