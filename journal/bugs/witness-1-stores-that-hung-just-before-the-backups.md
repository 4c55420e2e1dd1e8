# witness-1: two stores that hung just before the backups pass for witnesses

- **Found by** a tester of the fix of roll-1 (a model), on real processes, in 2 of 2 runs. It is open.
- **How it showed.** A store hung in each of two zones, 2 s before the backups. Five coins were spent, all else was restored, and the stores woke. Plain `recover` said
  "Nothing is lost", and all five cleared again. If those stores were restarted, it refused.
- **Cause.** `is_witnessed` takes stores in two zones that have not stopped for proof, if they are under a minute of log time behind the backups. These were never sent the spends.
  It is what the fix of vouch-3 leaves, and audit-1 is of the same kind.
- **Left to try.** Count a store only if it has never been silent for long, by its own clock, or count none. The second would have every loss of two logs need `--accept-loss`.
- **Test.** None is marked. The answers that `recover` gets are those of two stores that did keep up, and a test in `witnesses.rs` demands that those count.
