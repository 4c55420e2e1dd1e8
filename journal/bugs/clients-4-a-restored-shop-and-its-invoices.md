# clients-4: a restored shop does not know its paid invoices (partly open)

**Found by** a tester of the clients (a model).

**How it showed.** After a rotation, a copy of a shop gave 3 for an invoice's own token and 0 for a second one. A shop that was restored from words
gave 1 for a locked invoice's token.

**Cause.** Redirected coins went to outputs that had nothing to do with the invoice. And the command line reduced an invoice to its id, whose record
was lost.

**Fix.** A wallet that is given the text of an invoice with its own signature records it again.

The part about copies is open. The spare outputs of [wallet-known-15](wallet-known-15-payee-or-thief.md) closed it for invoices without a lock, since they belonged to one invoice, and were
undone because they lost money. After a rotation a copy gives 3 for a plain invoice's own token, and takes a second token for any invoice, with 0. That is real money, but the invoice is paid twice.

**Cost.** None.

**Test.** `a_restored_shop_knows_its_locked_invoices_by_their_signature`. Expected to fail: `a_copy_knows_which_invoice_a_token_paid`,
`a_copy_takes_no_second_token_for_an_invoice` and `a_copy_takes_no_second_token_for_a_locked_invoice`.
