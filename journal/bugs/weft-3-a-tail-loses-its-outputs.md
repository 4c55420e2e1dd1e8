# weft-3: an abandoned recovery commits a tail's inputs alone

**Found by** a tester of the core (a model), in a record of requests under repeated recoveries, and then with a script. It is fixed.

**Steps.** As for [weft-1](weft-1-a-repeated-recovery-commits-half-a-tail.md), with one store in each zone. Kill `recover` as soon as the source has written a new run, which has the tail's
inputs. Kill the tail's sequencer, and run `recover --accept-loss 0` again.

**How it showed.** All 20 coins were spent, and restore had nothing for them. The outputs came back once the sequencer had returned and been read. But the books then showed
their 20,480 for good both as fees and as honoured twice. No coin was.

**Cause.** A source does not save whether it has taken the outputs, so with the log silent its inputs pass for whole claims. The recount books the difference as fees, and
the next one books the outputs as a deficit.

**Not chosen.** `recover` could do without every source that has pooled only tails and is not sealed. But a tail may be the only copy of an answered spend. Its inputs then keep
the coins from being spent twice, and let the retry succeed, so dropping them is worse.

**Fix.** With [adoption](../adopting-tails.md), a claim's inputs and outputs are in one entry of the new log, and reach the stores only once that has committed. On real processes 0.6.0 left all 20 swaps in halves, and now none is.
The books keep a [drift](../drift.md), so outputs that arrive after their inputs leave no fee behind.

**Tests.** `a_kept_claim_is_adopted_whole_whatever_the_sources_hold_of_it` and `outputs_that_are_pooled_after_their_inputs_leave_no_fee_and_no_deficit`.
