# log-10: a signer whose disk hangs goes on signing, with no mark written

**Found by** a tester of the log (a model).

**How it shows.** One sync of a signer never returned. It signed 30 of 30 payments in 30 s and stayed ready, and its file of marks did not change. No
client got a wrong answer, which would take two old sequencers' disks too.

**Cause.** `SeenFile::flush` does nothing while a job is under way, however old, and the signer halts only on an error. Stores use the same code.

**It is open.** No fix has been tried.

**Test.** `a_signer_whose_disk_hangs_signs_nothing_without_writing_its_mark`, in `crates/tallow/tests/operating/health.rs`, is marked as expected to
fail. It runs on real processes.
