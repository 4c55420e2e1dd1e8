# disks-3: a store whose disk hung looked well

**Found by** a tester of the stores (a model), who froze the file systems of one, two and three stores.

**How it showed.** For 95 s each applied entries and saved none, while it was ready, had no alarm, and `status` exited with 0. Payments cleared, and no answer was wrong.
But such a store writes no mark, so after a restart it would not notice that the sequencers had gone back.

**Cause.** Signers ask `SeenFile::is_stuck`, and sequencers have the alarm `disk`. Stores have the same file as signers, and never asked it.

**Fix.** A store raises an alarm once a write of that file has taken 10 s, so `status` gives 1. It stays ready, since its answers are still right. The signers' 2 s would
raise the alarm on a disk that is only busy with a merge.

**Cost.** None. No metric shows this alarm, so only `status` does.

**Test.** `stores_whose_disks_hang_do_not_count_as_well`, in `crates/tallow/tests/operating/health.rs`.
