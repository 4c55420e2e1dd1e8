# vault-5: `recover` never ended if a store that is newer than the logs had to glean from them

- **Found by** a tester of backups (a model), on real processes.
- **How it showed.** The stores had moved since the sequencers' backups, and started empty. `recover` waited for a lot of 0 bytes, and advised stopping one sequencer after another.
- **Cause.** The source was told who its donors are, but a donor was not told of the source, and answers no store that it does not list.
- **A second cause,** found by reading, would have ended the wait with a silent loss. A store kept records only of slots that it followed, and a newcomer follows none. Its next checkpoint deleted what it had gleaned, while its note said that it had it.
- **Fix.** Donors get the same order as sources, with all who take part. A sequencer lets those stores in until it is no longer fenced. A store keeps the slots that it has gleaned until the next generation begins.
  On real processes all 16 spends then came from a whole log.
- **Cost.** None in ordinary use.
- **Test.** `a_new_store_keeps_what_it_backfills_of_slots_that_only_the_recovery_gives_it` and `a_fenced_sequencer_lets_in_the_stores_that_backfill`.
