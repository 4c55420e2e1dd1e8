# signer-1: a command's closing mark need not cover its answer

**Found by** a tester of the fixes to the signer and the treasury (a model).

**How it showed.** The bank answered with a payout and was restored before the closing mark, from a backup that held the opening one. The command exited with 0, and the payout was made twice.

**Cause.** Our fix of treasury-7 took any later mark for one that covers the answer. Nothing ties an answer to a position.

**Fix.** A restore restarts every sequencer, so it always begins a new term, and a term has a random nonce. If the marks before and after an answer
are of one term, the later covers it. Otherwise the call, which is safe to repeat, is made again. Putting a mark in every answer would do too, but changes
every reply.

**Cost.** A call that spans an election is made twice. A core system that speaks HTTP must compare the marks itself, as the manual now says.

**Test.** `an_answer_from_before_a_restore_is_not_covered_by_a_mark_from_after_it`, which failed before.
