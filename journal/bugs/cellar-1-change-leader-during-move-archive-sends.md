# cellar-1: a change of leader during a move sent spends to the old archive

- **Found by** a tester of the archive (a model).
- **How it showed.** With `machines/` half copied, one leader began the new archive, and the next confirmed 10 swaps against the old one. After a restore from the new one at `at_risk = 0`, all 10 cleared again.
- **Cause.** Until `apply` ended, commits counted on either place. The new one also passed for complete while it was catching up.
- **Fix.** A leader names the new place in the log before it writes there, and restores refuse that place until it holds that entry. See [one archive at a time](../one-archive-at-a-time.md).
- **Cost.** From then on, a leader with the old bundle archives nothing. Under `at_risk` it holds payments for 3 s, and hands over.
- **Test.** `a_move_and_a_move_back_leave_no_archive_that_would_lose_a_spend`. The tester's script needs a leader with the old bundle, which no longer serves. In a copy that goes on without one, no coin cleared twice.
