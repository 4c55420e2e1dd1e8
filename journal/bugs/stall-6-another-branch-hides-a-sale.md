# stall-6: a backup from another branch of the folder hid a sale

**Found by** a tester of the wallet (a model). The random histories allow its steps, but trade too little between them.

**How it showed.** Monday's backup was put back, found a sale from Tuesday, traded until Friday, and was backed up. That was copied over Tuesday's backup, which has the invoice, and a second token got 0.

**Cause.** Each branch numbered its rounds from Monday's. Friday's state had passed the invoice's serial, so it took the file for its own, written after the scan that found the sale.

**Fix.** A wallet that scans for a copy's work skips a random stretch of at least 2^32 serials, and remembers it. A file with a serial in such a stretch is another branch's, and is taken in like a later one. The bank's time would have ordered the branches too, but not within one second.

**Cost.** About 30 bytes of state for each such scan. A snapshot shares serials with its lost self until it scans.

**Test.** The wallet was rewritten since, and a folder is now one database, so a backup leaves no later files behind. `no_order_of_backups_sells_an_invoice_twice_or_loses_money` goes back to backups of any branch.
