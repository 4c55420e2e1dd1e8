# lane-3: two backups in turn let an invoice be paid twice

**Found by** a tester of the fixes to the wallet (a model). The fix of [shop-8](shop-8-a-backup-copied-over-the-folder.md) made it.

**How it showed.** An older backup was copied over the folder, and an invoice was paid. A newer one was copied over that, and a second token got 0.

**Cause.** The first took the invoice's outputs away and the second brought them back, still unsigned. The wallet read its own note that an invoice is paid only if that had no outputs.

**Fix.** It reads the note also for every invoice that is older than a copy.

**Cost.** None.

**Test.** The wallet was rewritten since, and a folder is now one database, so a backup leaves no later files behind. `no_order_of_backups_sells_an_invoice_twice_or_loses_money` goes back to any backup in any order.
