# tinker-5: in a backup, a `send` under a withdrawal's id had that withdrawal refused

**Fixed.** Found by a tester of the wallet's fixes, a model, on real processes. 0.7.0 has this too.

**How it showed.** The original ran `withdraw 21 --order mon`. The backup's first command was, by mistake, `send 5 --order mon`. The true `withdraw` then exited with 3, in 8 tries of 16.

**Cause.** Without the note, the `send` guessed the token's outputs, and the bank had none of those. The scan then found the note, which names other outputs. The payment took the answer to its guess for the answer about those,
and ended as `untraced` with the terms of the `send`. Our first reading blamed only that last step, and its fix would have left the `send` with a wrong answer.

**Fix.** The answer to a guess is dropped when the note arrives. And where no note can be found any more, a withdrawal replaces the unconfirmed terms of a `send`.

**Tests.** `a_send_under_a_withdrawals_id_does_not_keep_the_withdrawal_out` and `a_send_under_the_id_of_an_archived_withdrawal_does_not_keep_that_out`.
