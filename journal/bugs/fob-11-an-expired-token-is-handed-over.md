# fob-11 and fob-12: an expired token was handed over by a repeat, and by a server that had just started

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** At a bank with `--epoch 10s --spendable 20s`:

- **fob-11.** Run `send 30 --order 1`, and repeat it after 36 s. It printed the expired token with 0.
- **fob-12.** Make a refund, and stop the server for 36 s. For a second after its start, the refund was `ready`.

**Cause.** Only upkeep looks at a payment's deadline. A repeat did none, and a server's first came after its first answers. It is [trail-32](trail-32-issue-prints-an-expired-token.md)'s mistake.

**Fix.** Once the machine's clock is past the deadline, a command first does what `balance` does, and a refund is `pending`. The bank's time still decides what becomes of the token.

**Cost.** Such a repeat waits for the bank. If that is silent, it gives 4 or the token.

**A token with no deadline.** The second test failed once at a load average of 500, with a refund that was `ready`. A token gets no deadline while the wallet is unsure of the bank's time, and the fix looked only at the deadline.
We infer that cause from the code. Such a token is now overdue once its coins expire.

**Tests.** `a_token_that_has_no_deadline_yet_is_overdue_once_its_coins_expire`, `a_repeat_hands_over_no_token_that_has_expired` and `a_refund_whose_coins_have_expired_is_never_ready`.
