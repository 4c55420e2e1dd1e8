# short-2: a locked payment with no token yet is lost with the folder

**Found by** a tester of the wallet (a model), on real processes. Release 0.3.0 has it too. **Open.**

**How it showed.** `pay` of a locked invoice for 600 lost its reply and gave 4. The folder was lost, and the words restored 400 of 1,000.

**Cause.** Locked outputs are random, since their payee sees their secrets. Only the folder and the token have them.

**Not fixed.** No fix was tried. They could be derived from the seed and the payment's id, now that [a payment has one token](../recorded-payments.md). But the words give neither the invoice nor the locktime,
so a restored wallet would have to be shown the invoice, and search every second at which it might have been paid. The manual now states the loss.

**Test.** `the_words_restore_a_locked_payment_whose_token_was_never_shown`, which is expected to fail.
