# copy-9: a backup is paid again for an invoice with random outputs

**Found by** the author of the fix of [stall-5](stall-5-an-old-invoices-outputs-are-not-found.md) (a model), on the wallet's rig.

**How it shows.** A locked invoice has random outputs, since it was out of reach under 0.3.0 or at a bank of 0.3.0. A wallet that has only its words is given it, and takes a token. A backup then gives 0 for a second.

**Cause.** The words cannot find those outputs, so the first sale goes on others. The backup collects on the invoice's own, and asks nothing of what its scan found.

**Fix.** The bank [records each sale](../recorded-sales.md), also for an invoice of 0.3.0. At a bank that is still of 0.3.0 it is [sale-6](sale-6-a-sale-from-before-the-upgrade.md).

**Test.** `an_old_invoice_whose_outputs_the_words_do_not_find_is_left_to_the_folder_that_has_them`. The words now refuse the token.
