# clients-4: a restored shop does not know its paid invoices (partly open)

**Found by** a tester of the clients (a model).

**How it showed.** After a rotation, a copy of a shop gave 3 for an invoice's own token and 0 for a second one. A shop that was restored from words
gave 1 for a locked invoice's token.

**Cause.** Redirected coins went to outputs that had nothing to do with the invoice. And the command line reduced an invoice to its id, whose record
was lost.

**Fix.** The spare outputs of [wallet-known-15](wallet-known-15-payee-or-thief.md) belong to one invoice, so the copy gives 5. A wallet that is given
the text of an invoice with its own signature records it again.

A copy also refuses a second token, since the spare outputs are signed. Any other wallet must not, or whoever had seen an invoice could block it.

A second token is still taken, with 0, if the invoice has no spare outputs or the keyset has changed once more. It is real money, but the invoice is paid
twice. Hidden spare outputs would close this for locked invoices, but would put each such sale where the words miss it until a second swap.

**Cost.** None.

**Test.** `a_copy_takes_no_second_token_for_an_invoice`,
`a_copy_knows_which_invoice_a_token_paid`, `a_restored_shop_knows_its_locked_invoices_by_their_signature`. Expected to fail:
`a_copy_takes_no_second_token_for_a_locked_invoice`.
