# sim-42427245722: a second `recover` took the first one's doubt for a loss

- **Found by** the simulator: that plain seed, at d7ca816a.
- **How it showed.** Two logs were lost, and one run accepted an unknown loss, saying that there may be none. A dry run looked before the new generation's first commit, and no longer said so.
- **Cause.** Any loss that another run had written, and that had not taken effect, counted as a sign that spends were missing.
- **Fix.** It counts only if it lists records that are short of the books or beyond them, or some node has seen a commit that the history lacks. The verdict is still unknown.
- **Cost.** None.
- **Test.** `another_runs_unknown_loss_is_no_sign_that_a_spend_is_missing`.
