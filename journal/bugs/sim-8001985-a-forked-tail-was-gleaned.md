# sim-8001985: a recovery gleaned the tail of a log that had forked

- **Found by** the simulator, with `--disaster cloned-process`.
- **How it showed.** Its judge said that a recovery gave up a record in reach. The store had in fact taken that record, but in a lot that ended on an entry
  which is in no history, so the judge counted none of the lot.
- **Cause.** A cloned leader wrote one term twice. Two logs ended on an uncommitted entry of the version that was given up. Only commits have their hashes compared,
  so the outline passed that entry, and it was gleaned before the chosen log's own. Had it held a spend, the store would have kept a record of another history.
- **Fix.** Another log gives its tail only if that can add anything to the chosen log, and it does not know that it has forked. The judge is unchanged.
- **Wrong guess.** That gleaning had been left out, as it is when a mark shows a term that was written twice. No mark did.
- **What is left.** A forked tail that no leader has met is still taken if the chosen copy is a store, or a log that is trimmed past the fork. No hash in reach shows it.
  Taking no such tail is no fix: it is nearly always genuine, and may hold the only copy of a confirmed spend. This part is **open**, and has been shown only on the unit rig.
- **Cost.** None. Less is copied.
- **Test.** `a_tail_that_may_be_of_a_term_that_was_written_twice_is_not_taken`. `a_forked_tail_is_not_taken_though_no_hash_in_reach_shows_the_fork` shows both cases that are left, and is expected to fail.
