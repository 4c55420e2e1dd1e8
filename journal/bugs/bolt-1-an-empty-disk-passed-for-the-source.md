# bolt-1: an empty disk passed for the source that had gleaned

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it showed.** A recovery's source began empty and gleaned every record. Later it alone lost its disk. It came back as complete with no records, and 60 spent coins cleared again in a healthy bank.
- **Cause.** Any disk of that store which stood at the source's entry was taken for the one that the recovery saw. That was sound until [gleaning](../gleaning.md) added records without moving a store's position. A backup from before the
  recovery would have passed too.
- **Fix.** Once a source has all its lots, `recover` *seals* it: the store writes the generation into its checkpoint. No generation begins before that is saved, and only a disk with that very seal keeps its slots. Any other copies from its peers.
  This replaces the test of the fence, which only a disk that was ahead had to pass.
- **Turned down.** Asking every disk for the fence. It is saved before the gleaning and in another file, and any later `recover` gives it to an empty disk.
- **Cost.** One more checkpoint in each recovery from the stores, and version 4 of the store's note. A source that an earlier release named, and that has not yet heard of it, needs another `recover`.
- **Tests.** `an_empty_disk_does_not_pass_for_the_source_that_gleaned`, on real processes, and `a_later_disk_of_a_source_that_the_recovery_never_saw_keeps_nothing`, which had asserted the faulty rule.
