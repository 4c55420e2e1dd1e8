# glean-3: after a fork's log was gleaned, a merge changed who had spent a coin

- **Found by** a tester of the new recovery (a model), on real processes. The fix of salvage-2 caused it.
- **How it showed.** Two forks had spent the same coins. Long after the recovery, retries at one gateway went from 200 to a final 400 and back, and the audit failed.
- **Cause.** The source had both records under one key. Nothing said which counts, so look-ups, copies and merges each chose by how the runs lay. We had seen that two could meet, and
  wrongly thought it harmless because the coin stays spent either way.
- **Fix.** That gleaning is undone. A source gleans only if all that it has is of the chosen history, and a donor whose books have a loss gives no withdrawn records.
- **Cost.** salvage-2 is open again. The simulator's judge has its old excuse back, for such sources only.
- **Still so, by reading.** A source's own withdrawn records can meet newer ones under the same key, after an earlier loss or an interrupted run that chose another fork.
- **Test.** [Pooling](../pooling.md) has replaced that fix, and the first record of a key stands. `a_coin_that_both_histories_honoured_shows_as_a_deficit` has the retries and the audit,
  but forces no merge. The simulator's mutant `FirstStands` breaks the rule.
