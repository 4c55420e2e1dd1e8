# shop-8: a backup that is copied over the folder

**Found by** a tester of a shop's day (a model). Release 0.3.0 has it too.

**How it showed.** After `cp -a` of a backup over the folder, `pay` printed a token whose coins the wallet had spent, and an open invoice's only token got 3.

**Cause.** The state went back, but the files of later payments and invoices stayed, and were believed. The scan took those payments' coins for change, and the wallet's own swaps used those invoices' counters.

**Fix.** A wallet that notices a copy reads those files first. A token that is out is listed as unsettled again. A later invoice gives up its outputs and counts as [recalled](shop-9-a-restored-shop-is-paid-twice.md):
its [mark](../marks.md) tells the payer of the new ones. Moving the counters past it was not enough, since the old state may not know its keyset. Deleting the files would have lost locked tokens.

**Cost.** Each noticed copy reads every invoice and deal once. A later invoice that 0.3.0 wrote has no mark, keeps its outputs, and can still be refused.

**Test.** The wallet was rewritten since, and a folder is now one database, so a backup leaves no later files behind. `no_copy_makes_a_second_token_and_each_can_make_it_again` has the payment, and `every_copy_knows_the_token_that_paid_an_invoice_and_takes_no_other` the invoice.

**Since then.** Giving up the outputs made [copy-2](copy-2-a-second-backup-replaces-the-folder.md). An invoice now keeps them [until some are signed](../paid-once.md).
