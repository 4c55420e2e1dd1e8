# awning-11: a shop whose first webhook was set after the backup gets no webhook for sales between the restore's steps 1 and 2

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Make an order, take a backup, and set the shop's first webhook. Serve the backup, pay the order, and set the webhook again. The sale is never posted.

**How bad.** Paid orders are never delivered by a shop that goes by webhooks.

**Cause.** The manual serves before it configures, and a first webhook begins with the next event.

**Fix.** A first webhook that is set before `resume` begins where the copy ends. The manual now configures before it serves.

**Cost.** None.

**Test.** `a_webhook_that_the_backup_lacks_begins_where_the_backup_ends`.
