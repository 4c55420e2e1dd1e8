# awning-8: after a restore, a new refund or the evidence of a paid order that the backup lacks gets 404, not order_lost

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Take a backup, make a sale, and serve the backup. `PUT` a new refund of that order, or `GET` its evidence: 404.

**How bad.** A shop takes 404 for final, and does not refund a paid order.

**Cause.** refunds::put asks about the refund's name and not the sale's; evidence asks nothing. The fix of kiosk-2 missed them.

**Fix.** Both ask the bank about the sale's name. A refusal can rest on several names, and a plain read checks them too.

**Cost.** One request to the bank for the evidence of an unknown order.

**Test.** `nothing_that_happened_after_the_backup_is_refused`.
