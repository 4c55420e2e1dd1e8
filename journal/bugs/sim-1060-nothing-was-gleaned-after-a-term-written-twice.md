# sim-1060: after a term was written twice, a recovery gave up a spend of the chosen log

- **Found by** the simulator: seed 1060 at fe711d05, whose disaster is `cloned-process`. The rule behind it is older than that commit.
- **How it showed.** The chosen log ended on a spend one entry past its last commit, and a source stood at that commit. The books counted the spend, and the source lacked its records. The loss was stated as unknown.
- **Cause.** Once a mark showed a term that was written twice, nothing was gleaned, since no outline shows who is on which side. But this source's hash did show it.
- **Fix.** A source whose last entry is the chosen log's last commit, hash and all, takes from that log, unless it has taken from another node. The judge is unchanged.
  So does one that stands in any other term of the chosen history, since a term's nonce shows that.
- **What is left.** A source that is further behind in the term that was written twice still takes nothing, as [the manual](../../docs/recovery.md) says. The judge would object to that too.
  Only the hash of its last entry can show its side. A sequencer would have to report the marks that it has matched, and one that is trimmed past that entry cannot.
- **Cost.** None on a payment's path.
- **Tests.** `after_a_term_was_written_twice_a_source_on_the_chosen_side_takes_the_chosen_logs_tail` and
  `a_source_that_stopped_before_the_term_that_was_written_twice_takes_the_chosen_logs_spends`. Expected to fail: `after_a_term_was_written_twice_a_source_that_lags_takes_the_chosen_logs_spends`.
