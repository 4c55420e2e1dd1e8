# copy-6: a backup is paid again after a restored wallet took a token without its invoice

**Found by** the author of the [one rule](../paid-once.md) (a model), by reasoning, and then shown on the wallet's rig.

**How it shows.** A wallet that has only its words takes a token with a plain `receive`. A backup that has the invoice then gives 0 for a second token. Both payments are really received.

**Cause.** The token's memo has only the invoice's id, so the first sale cannot use the invoice's outputs. The backup finds them unsigned, and the bank signs them.

**The wallet alone could not mend it.** The backup does find a row of that amount. Refusing on that alone would turn away every open invoice of a shop with one price whenever a backup is put back, which `a_restored_shop_takes_no_second_token_for_a_paid_invoice_and_takes_the_first_for_an_open_one` forbids.

**Fix.** The bank [records each sale](../recorded-sales.md), under a name that the memo and the token's value give.

**Cost.** A wallet takes only one token of each value that names an invoice which it does not know. The second stays its payer's.

**Test.** `a_backup_takes_no_second_payment_after_a_restored_shop_took_the_first_without_its_invoice`, `a_shop_that_has_lost_an_invoice_takes_one_token_for_it_and_a_cheaper_one_does_not_count`, and on real processes `the_bank_refuses_a_second_token_whichever_copy_took_the_first`.
