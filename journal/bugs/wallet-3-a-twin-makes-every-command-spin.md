# wallet-3: a past payee makes every command spin

**Found by** a tester of the wallet (a model).

**How it showed.** A restored wallet held the coin of an uncollected token. Its payee collected that, and spent a twin. `send` then went between
status and swap 75 times a second, and so did every later command.

**Cause.** Status called the coin unspent, as in [wallet-2](wallet-2-twins-make-a-spent-token-new.md), and the swap got 11001. Each answer counted as
progress.

**Fix.** Status is asked by keyset, which also frees a folder that was left spinning. And a repeated answer is no progress, so any other such circle
pauses and ends with 4: see [one deadline](../one-deadline.md).

**Cost.** As for wallet-2.

**Test.** `a_spent_twin_does_not_hide_that_a_coin_of_a_payment_is_spent`, `answers_that_go_round_in_a_circle_are_no_progress`.
