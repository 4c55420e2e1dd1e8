# disks-3: a store whose disk hangs looks well (open)

**Found by** a tester of the stores (a model), who froze the file systems of one, two and three stores.

**How it shows.** For 95 s each applied entries and saved none, while it was ready, had no alarm, and `status` exited with 0. Payments cleared, and no answer was wrong.
But such a store writes no mark, so after a restart it would not notice that the sequencers had gone back.

**Cause.** Signers ask `SeenFile::is_stuck`, and sequencers have the alarm `disk`. Stores have the same file as signers, and never ask it.

**It is open.** `Store::status` should raise an alarm while that file is stuck. This was not tried.

**Test.** Expected to fail: `stores_whose_disks_hang_do_not_count_as_well`, in `crates/tallow/tests/operating/health.rs`.
