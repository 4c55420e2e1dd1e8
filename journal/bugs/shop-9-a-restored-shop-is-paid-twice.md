# shop-9: a restored shop took a second payment for a locked invoice

**Found by** a tester of a shop's day (a model).

**How it showed.** A shop was paid for a locked invoice, and restored from its words. A second payer's token then got 0, and the first payer's got 3.

**Cause.** A recalled invoice has no outputs, so the bank did not guard it, and the note that it was paid went with the folder.

**Fix.** Every scan now notes the rows of [clients-4](clients-4-a-restored-shop-and-its-invoices.md), by keyset. If none since the invoice's keyset has its amount, it is unpaid. That alone would refuse every open
invoice of a shop with one price. So the wallet then looks among its counters for the outputs with the invoice's digest. If they lie past all that the scan found, the invoice is unpaid. If they lie before, the token
goes to them, and the bank decides. If the keyset has stopped issuing, or the invoice named no outputs, nothing can tell, and the token is refused and stays its payer's.

**Cost.** Up to 20,000 blindings for such a token. A keyset keeps up to 1,000 rows in the state, and beyond that counts as having every amount. A shop that was paid after one restore, on other outputs, can
be paid again after a second.

**Test.** `every_copy_knows_the_token_that_paid_an_invoice_and_takes_no_other`, with a lock and the words.
