# sim-1060: after a term was written twice, a recovery gave up a spend of the chosen log

- **Found by** the simulator: seed 1060 at fe711d05, whose disaster is `cloned-process`. The rule behind it is older than that commit.
- **How it showed.** The chosen log ended on a spend one entry past its last commit, and a source stood at that commit. The books counted the spend, and the source lacked its records. The loss was stated as unknown.
- **Cause.** Once a mark showed a term that was written twice, a source took nothing unless its side was known.
- **Fix.** With [pooling](../pooling.md), its side does not matter. It reads every donor.
- **Cost.** No donor of that term is skipped, so such a recovery reads them whole.
- **Tests.** `after_a_term_was_written_twice_every_source_takes_the_chosen_logs_spends`.
