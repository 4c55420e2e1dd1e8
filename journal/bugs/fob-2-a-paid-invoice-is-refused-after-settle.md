# fob-2: `pay` gave 3 for an invoice that was paid

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Run `pay INVOICE`, let the payee receive the token, and run `settle`, which says `taken`. A repeated `pay` gave 3, "refused for good", so a script might pay again.
With `balance` in place of `settle`, or with `--order`, it gave the token and 0. It also gave 3 for `untraced`, as when the words cannot find a token that 0.5.0 made.

**Cause.** `hand_over` made an exception for a settled payment with no id, and had one status for every closed payment.

**Fix.** The exception is gone, and `untraced` gives 1, as in every other command. It costs nothing.

**Test.** `an_invoice_gives_the_same_token_once_settle_has_seen_it_collected`.
