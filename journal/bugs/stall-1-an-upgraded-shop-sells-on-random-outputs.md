# stall-1: a shop of 0.1.0 sold an invoice twice, after a sale beside a scan

**Found by** a tester of the wallet (a model). The fix of copy-4 made it, in 9a9b2e99.

**How it showed.** An upgraded folder was backed up, and took two stale tokens for invoices without outputs during a slow `rescan`. The backup then gave 0 for a second token.

**Cause.** Both sales went to random outputs, whose second swap merged them, so the backup found no row of that amount. Counters were refused beside every scan of such a seed, for ever, though the folder had been checked.

**Fix.** Counters are in doubt only during the first scan, that of the upgrade or of the words. After it, a folder and all its copies are past whatever 0.1.0 showed to payees. That first scan is [copy-7](copy-7-older-words-sell-on-random-outputs.md).

**Cost.** If 0.1.0 goes on paying locked invoices with the seed after the upgrade, which the manual forbids, its payee may know the counters of such a sale until the scan ends.

**Test.** `a_sale_that_older_words_made_beside_their_first_scan_is_known_to_every_copy`.
