# clients-4: a restored shop does not know its paid invoices

**Found by** a tester of the clients (a model).

**How it showed.** After a rotation, a copy of a shop gave 3 for an invoice's own token and 0 for a second one. A shop that was restored from words
gave 1 for a locked invoice's token.

**Cause.** Redirected coins went to outputs that had nothing to do with the invoice. And the command line reduced an invoice to its id, whose record
was lost.

**Fix.** A wallet that is given the text of an invoice with its own signature records it again.

A copy knows the token that paid by its [mark](../marks.md). Spare outputs had done that before, and were [undone](till-4-a-sale-after-a-rotation-is-not-restored.md).

A second token it cannot know, since nothing at the bank leads from an invoice to a sale on other outputs. But such a sale leaves its coins on counters in a row, and the copy's scan finds them. So the scan notes
the value of each row that the folder did not know of. An older invoice of that value, whose own outputs the bank cannot guard, is then not collected: the token gets 3 and stays its payer's. A snapshot scans if
its next counters collide, and otherwise is [sale-1](sale-1-a-snapshot-is-paid-twice.md). Refusing all older invoices after any scan was simpler, and would have turned away every open invoice of a shop that had only moved its folder.

**Cost.** After a backup is put back, an honest payer of such an invoice is refused if the lost wallet took in the same amount from somebody else. The shop writes a new invoice. A snapshot cannot tell
which invoices it wrote after the rollback, so it refuses those too; `a_restored_or_copied_payee_never_repeats_an_invoice` now records that. For a wallet that has only its words, see [shop-9](shop-9-a-restored-shop-is-paid-twice.md).

**Test.** `a_restored_shop_knows_its_locked_invoices_by_their_signature`, `a_copy_knows_which_invoice_a_token_paid`, `a_copy_takes_no_second_token_for_an_invoice`,
`a_copy_takes_no_second_token_for_a_locked_invoice`, `a_copy_takes_a_payment_that_its_lost_self_cannot_have_taken`, `an_invoice_without_outputs_is_paid_once`.
