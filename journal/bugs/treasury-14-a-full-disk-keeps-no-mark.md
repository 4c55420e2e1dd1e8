# treasury-14: with `treasury/` on a full disk, every command exits with 0 and keeps no mark

**Found by** a tester of the treasury (a model).

**How it showed.** Each command only warned, so a restore went unnoticed and a coin was paid out twice.

**Cause.** The test for a writable folder made an empty file, which a full disk allows. The real write came after the work.

**Fix.** The test is gone. A command saves the mark that its first call returns, before any work: see [treasury-7](treasury-7-payouts-are-printed-before-their-mark.md).
An idle bank can give the same mark again, and `write_atomically` skips a file that is unchanged, so the file also holds the time of its write.

**Cost.** One more synced write for each command.

**Test.** `a_command_on_a_full_disk_does_nothing`, which failed before.
