# satchel-3: a saved withdrawal that lacked funds could not be stopped, and later income paid it out

**Found by** a tester of the wallet (a model).

**How it showed.** A shop of 0.5.0 with 1,000 saved a mistyped withdrawal of 5,000 while its bank was away. After the upgrade it stayed
pending, `settle` gave 4 each time, and the next large sale paid it out. A wallet whose copy had spent the coins met the same.

**Cause.** Since [kiosk-3](kiosk-3-a-copy-makes-a-refused-payment.md), a saved payment ends only once the bank has used its name. Settling did
that by making the whole token, which needs the whole amount.

**Fix.** Settling a payment that has no token swaps one coin under its names and one more, which says "called off". Every copy that finds
the name used asks about that one. This replaces making the token and taking it back. A saved withdrawal that lacks funds settles
itself, since a shop has no call to stop it. A token that waits for money is handed to nobody, so other payments still wait.

**Cost.** One fee in place of two. The id stays used. An empty wallet can tell the bank only once it has a coin, and does not pay meanwhile.

**Test.** `a_saved_withdrawal_that_lacks_funds_is_called_off_for_every_copy`.
