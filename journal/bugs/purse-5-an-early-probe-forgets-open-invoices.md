# purse-5: an early probe forgets open invoices

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** A snapshot missed the later payment of an invoice that was open when it was taken.

**Cause.** The first fix of [wallet-18](wallet-18-unpaid-invoices-hide-a-sale.md) forgot old counters after one look. But an open invoice can be paid
after that.

**Fix.** The early probe is gone, and no counter is forgotten.

**Cost.** That of wallet-18.

**Test.** `a_snapshot_finds_the_payment_of_an_invoice_that_was_open_among_many`.
