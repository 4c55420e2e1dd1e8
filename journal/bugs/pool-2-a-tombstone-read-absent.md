# pool-2: a serial that was taken as a tombstone read "absent"

- **Found by** an experiment on the engine, while [pooling](../pooling.md) was designed.
- **Cause.** A tombstone answers only for an archived epoch. A donor had archived one that the chosen history had not.
- **Fix.** Each epoch takes the latest stage of any donor, archived included.
- **Cost.** A retry under that epoch is "too old to tell" sooner than the lead's log time would have it.
- **Test.** `an_epoch_that_any_input_copy_has_archived_is_archived`.
