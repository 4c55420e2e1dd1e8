# copy-2: a second backup in the folder's place lets an invoice be paid twice

**Found by** a tester of the wallet (a model). It is what 96218287 left of [lane-3](lane-3-two-backups-in-turn.md). It shows at d0c48d0f and not at cad09895. We did not bisect, but the cause came with the
fix of [shop-8](shop-8-a-backup-copied-over-the-folder.md), 341587aa, which lies between them.

**How it showed.** A shop was backed up on Monday, wrote an unlocked invoice of 21, and was backed up on Tuesday. Monday's backup was copied over the folder, and Ann's token cleared. Then the folder was lost, and
Tuesday's backup was used. Its scan found Ann's 21, yet Bob's token for the same invoice got 0, and the shop had 42. If Tuesday's backup is used both times, Bob's token gets 3.

**Cause.** `take_in_invoice` strips the outputs of an invoice that is later than the backup, so Ann's sale went to others. The fix of lane-3 reads `paid-ID.json`, which only the lost folder had. Tuesday's invoice still
has its outputs, unsigned, and `Receive::plan` never asks the strays about such an invoice.

**Fix.** Part of [one rule](../paid-once.md). No copy gives up an invoice's outputs while the bank can sign them. So Ann's sale is on the outputs that Tuesday's backup knows, and the bank refuses Bob's. A
wallet that is restored from its words follows the same rule, which ends the manual's limit that a locked invoice could be paid again after a second restore.

**Cost.** A restored wallet searches for the outputs of each invoice that it is shown, among up to 20,000 counters. Before, it did so only in doubt.

**Test.** The bank now [records each sale](../recorded-sales.md). `every_copy_knows_the_token_that_paid_an_invoice_and_takes_no_other` guards that, and `no_order_of_backups_sells_an_invoice_twice_or_loses_money` goes back to any backup in any order.
