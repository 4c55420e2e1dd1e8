# proof-1: a recovery that was run again gleaned nothing, once the longest log was gone

- **Found by** a tester of recovery (a model), on real processes. The fix of [glean-4](glean-4-the-last-write-is-not-gleaned.md) caused it, and its journal had named the gap and called it short. After an interruption it has no end.
- **How it showed.** A source had gleaned a log's tail that no other log held. That log was lost, and the next run dropped all that had been gleaned. 20 spends that both running logs held cleared again, under the accepted loss.
- **Cause.** What a source had taken was valid for one chosen history only, so it had to be dropped if the choice changed. A store could not tell it from its own withdrawn records.
- **Fix.** With [pooling](../pooling.md), a source takes only records that hold whichever history leads, and drops none.
- **Cost.** A store that has pooled serves nothing until a recovery ends.
- **Tests.** `what_an_interrupted_run_had_a_store_pool_is_kept_though_its_input_copy_is_gone`, `a_refilling_source_keeps_its_own_withdrawn_records_beside_those_of_a_log`.
