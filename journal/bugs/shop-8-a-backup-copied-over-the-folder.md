# shop-8: a backup that is copied over the folder

**Found by** a tester of a shop's day (a model). Release 0.3.0 has it too.

**How it showed.** After `cp -a` of a backup over the folder, `pay` printed a token whose coins the wallet had spent, and an open invoice's only token got 3.

**Cause.** The state went back, but the files of later payments and invoices stayed, and were believed. The scan took those payments' coins for change, and the wallet's own swaps used those invoices' counters.

**Fix.** A wallet that notices a copy reads those files first. A token that is out is listed as unsettled again. A later invoice gives up its outputs and counts as [recalled](shop-9-a-restored-shop-is-paid-twice.md):
its [mark](../marks.md) tells the payer of the new ones. Moving the counters past it was not enough, since the old state may not know its keyset. Deleting the files would have lost locked tokens.

**Cost.** Each noticed copy reads every invoice and deal once. A later invoice that 0.3.0 wrote has no mark, keeps its outputs, and can still be refused.

**Test.** `a_payment_that_is_later_than_the_backup_keeps_its_token`, `an_invoice_that_is_later_than_the_backup_can_be_paid_once`.

**Since then.** Giving up the outputs made [copy-2](copy-2-a-second-backup-replaces-the-folder.md). An invoice now keeps them [until some are signed](../paid-once.md).
