# hinge-4: with a zone down, `recover --disks-are-current` did not wait for a slow election

- **Found by** a tester of the recovery's fixes (a model), on real processes whose syncs took 2 s.
- **How it showed.** The command gave its word, and then said that the loss was unknown and the bank stayed stopped. Payments cleared 9 s later.
- **Cause.** The fix of [slow-resume-1](slow-resume-1-a-slow-election-became-a-recovery.md) waited only while every sequencer answered, though the word needs only a majority.
- **Fix.** It waits while most sequencers answer, and none of those names a stoppage.
- **Cost.** If those two cannot reach each other, the command ends with an error after 160 s.
- **Test.** `a_slow_election_after_the_operators_word_is_waited_out_while_a_zone_is_down`.
