# pool-1: taking a rival's record changed an answer

- **Found by** an experiment on the engine, while [pooling](../pooling.md) was designed.
- **Cause.** An import left out only rows that were the same in every byte. A key could get two records, and a merge decided which answered.
- **Fix.** A recovery's imports compare keys, so the first record stands. A spend that has lost one input to a rival is still a retry by any other.
- **Cost.** After a recovery that may have lost records, a spend is refused only once every input has been read.
- **Tests.** `a_rivals_record_changes_no_answer_through_later_merges`, `after_a_recovery_a_spend_that_holds_any_of_its_inputs_is_a_retry`.
