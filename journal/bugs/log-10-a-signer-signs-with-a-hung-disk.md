# log-10: a signer whose disk hangs goes on signing, with no mark written

**Found by** a tester of the log (a model).

**How it showed.** With one `fdatasync` stuck, it signed 30 of 30 payments and stayed ready, while its file of marks never changed.

**Cause.** One write runs at a time, and only an error stopped the signer. A write that never returns is no error.

**Fix.** While a write of its marks is over 2 s old, a signer is not ready and takes no work, so its gateway moves on. It goes on when the write ends.
Stopping the process was the other choice, but a process whose disk hangs cannot exit, and a slow disk would then cost restarts. It still takes the
treasury's marks, which are evidence.

**Cost.** A signer with a stuck disk can still forget its last 2 s, where the promise for a sound disk is 100 ms. If every signer's syncs take over 2 s,
payments clear only part of the time.

**Test.** `a_signer_whose_disk_hangs_signs_nothing_without_writing_its_mark`, which failed before.
