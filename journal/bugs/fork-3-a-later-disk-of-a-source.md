# fork-3: a source's later disk kept the spends that were given up

- **Found by** a tester of forks (a model), on real processes.
- **How it showed.** After a recovery from a store's backup, its original disk was put back. It kept spends that its peers never got, so one zone
  refused a coin that the others cleared.
- **Cause.** A source may get a little more of the old log before it hears of the recovery, so any later entry passed for the source. That held for as
  long as the log reached back to the recovery.
- **Fix.** A later entry counts only on a disk that has the recovery's fence, which every source syncs before it is named. Any other disk is a stray.
- **Rejected.** Demanding the exact entry would strand a source that moved on, and cost a second recovery. Asking whether peers have copied yet is wrong
  whenever they are down.
- **Cost.** One more field in a store's request for the log.
- **Test.** `a_later_disk_of_a_source_that_the_recovery_never_saw_keeps_nothing`.
