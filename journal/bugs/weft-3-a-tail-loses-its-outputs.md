# weft-3: an abandoned recovery commits a tail's inputs alone

**Found by** a tester of the core (a model), in a record of requests under repeated recoveries, and then with a script. It is **open**.

**Steps.** As for [weft-1](weft-1-a-repeated-recovery-commits-half-a-tail.md), with one store in each zone. Kill `recover` as soon as the source has written a new run, which has the tail's
inputs. Kill the tail's sequencer, and run `recover --accept-loss 0` again.

**How it showed.** All 20 coins were spent, and restore had nothing for them. The outputs came back once the sequencer had returned and been read. But the books then showed
their 20,480 for good both as fees and as honoured twice. No coin was.

**Cause.** A source does not save whether it has taken the outputs, so with the log silent its inputs pass for whole claims. The recount books the difference as fees, and
the next one books the outputs as a deficit.

**Not tried.** `recover` could do without every source that has pooled only tails and is not sealed. But a tail may be the only copy of an answered spend. Its inputs then keep
the coins from being spent twice, and let the retry succeed, so dropping them is worse. A fix needs the books to take back such fees when the outputs arrive.

**Test.** `a_tail_whose_outputs_are_pooled_after_its_inputs_is_no_deficit`, which is expected to fail. It shows only the books.
