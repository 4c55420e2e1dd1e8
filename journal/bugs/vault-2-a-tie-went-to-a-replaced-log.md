# vault-2: a recovery started from a replaced sequencer's log, and dropped a spend that every log held

- **Found by** a tester of backups (a model), on real processes.
- **How it showed.** A machine was replaced after the backups. All were restored and started, the old one too. Under the accepted loss the last confirmed spend cleared again. With the old machine left off it did not.
- **Cause.** Among equal logs the highest id won, even if the recovery removes that sequencer. Its log cannot go on, so the stores did, and [the other logs' last write](glean-4-the-last-write-is-not-gleaned.md) was not gleaned.
- **Fix.** A log that can go on wins the tie. If the replaced one is really further, the stores go on, and now glean all of the other logs.
- **Cost.** None. Entries that only a revoked sequencer holds are still lost, under the stated bound.
- **Test.** `of_equal_logs_one_that_has_been_replaced_is_not_the_one_to_go_on_from`.
