# treasury-known-core-9b: the deposit numbers of an uncommitted tail are used twice

**Found by** a tester of the treasury (a model).

**How it showed.** After a restore and a recovery, a number that the reader had meant another deposit.

**Cause.** The recovery keeps the log's uncommitted tail with its numbers, and jumps only after it.

**It is open.** No fix has been tried. The tail cannot be dropped, since it may have committed, nor listed anew, since a payment's record is written once. The
recovery's entry would have to show the tail's numbers as missing, and map new ones to its items. That is a new stored format.

Our first test tried to place one deposit in the tail with stopped stores and hung disks, and never did. This one loads the
bank and repeats until it has.

**Test.** `the_deposits_of_an_uncommitted_tail_take_no_number_that_was_given_out`, which is expected to fail.
