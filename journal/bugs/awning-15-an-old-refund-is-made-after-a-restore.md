# awning-15: a refund that 0.5.0 called off is made after a restore

**Found by** a tester of the merchant's server (a model), in 2 of 75 runs under random faults. It is **open**.

**How it shows.** A server of 0.5.0 calls a refund `returned` before it has a token. The shop is upgraded, lost and restored, and puts that refund again. It is now made.

**Cause.** In 0.5.0, `make_token` ended a payment that was being settled as `CalledOff` with no swap. So its name stayed unused at the bank, and only the lost folder knew.
Since 0.6.0 a swap of one coin uses the name.

**How bad.** The shop asks for a refund that it had called off, and gets it. It is made once, within what the order was paid, and can be taken back.

**Why it is open.** If the folder is lost before the upgrade, nothing knows, so no fix is possible. For the rest, the upgrade could use up the name of each such payment.
No table leads to them, so it would read every order of every shop, and then spend a fee on each without being asked. That was not built.

**Marked test.** `the_words_do_not_make_a_payment_that_an_earlier_release_called_off`.
