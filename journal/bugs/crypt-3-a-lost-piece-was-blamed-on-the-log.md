# crypt-3: a restore blamed a lost piece on an object of the log that was rightly pruned

**Found by** a tester (a model), who deleted both copies of the pieces that a range's two bases shared.

**Cause.** The reader went on past both bases to the start of the log, and named what stopped it there. An operator would look for an object that no copy has.

**Fix.** It names the last base that was not sound, and `verify-archive` names the piece.

**Test.** `a_restore_blames_the_base_that_lacks_a_piece_and_not_the_log_that_was_pruned` in `tallow-archive`.
