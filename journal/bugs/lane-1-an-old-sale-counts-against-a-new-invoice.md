# lane-1: an old sale counted against a later invoice

**Found by** a tester of the fixes to the wallet (a model). The fixes of [shop-8](shop-8-a-backup-copied-over-the-folder.md) and [shop-9](shop-9-a-restored-shop-is-paid-twice.md) made it.

**How it showed.** A shop that had once been restored went back to a backup. The only token of a later invoice got 3, because of a sale of that amount from before the restore.

**Cause.** The search for the invoice's outputs, which would have shown it unpaid, ended 200 past the last counter that a scan had found. The wallet had since gone beyond that.

**Fix.** It ends 200 past the last that is known to be signed.

**Cost.** None. An invoice that named no outputs can still be refused so, since nothing dates it.

**Test.** `coins_that_a_scan_finds_do_not_count_against_an_unpaid_invoice_of_their_amount`.
