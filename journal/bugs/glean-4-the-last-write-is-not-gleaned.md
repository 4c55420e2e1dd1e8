# glean-4: a recovery gleaned all but the logs' last write

- **Found by** a tester of the new recovery (a model), on real processes.
- **How it showed.** The power failed everywhere, and the stores went back to before the logs begin. Under the accepted loss, 19 of 20 spends were kept, and the last cleared again. Before gleaning all 20 did.
- **Cause.** A sequencer fed only what it knew to be committed, and a commit reaches its disk only with the next write. The chosen history includes that tail.
- **Fix.** A log's lot ends with its last entry, if the chosen history has that. The gleaning stream, and no other, is fed up to the mark that the lot names, for as long as the log holds it.
  What is gleaned stays out of use unless the new generation begins after that mark, with one exception that proof-1 names.
- **Cost.** A lot can now end in entries that one log alone holds. We took the risk of losing that log in mid-recovery for slight, and it was not: [proof-1](proof-1-a-stale-lot-spoiled-the-rest.md).
- **The judge** now demands each log's tail too. It first failed a seed for a lot whose end never committed, since it took every mark of a stream for a commit.
- **Test.** `every_tail_is_judged_since_it_may_reach_back_further_than_the_leads_log` and `only_a_stream_that_backfills_is_sent_the_tail`. The simulator's mutant `KeepTails` breaks the rule.
