# stub-2: a restored payer could not take back its second token for an invoice

**Found by** a tester of the record of sales (a model), on real processes. No release had it.

**How it showed.** A payer paid a plain invoice, was restored from its words, and gave the token to `receive`. When it did all that again, it got 3 and "another token has paid the invoice". Nothing was lost.

**Cause.** With no record of the payment, the wallet took its own token for a customer's, and named [a sale](../recorded-sales.md) under its own seed. Our test restored before `receive` only with a locked token.

**Fix.** A wallet that lacks the invoice names no sale for coins that are in its own purse. Such a swap brings it no money.

**What is left.** By reading, a snapshot from before the payment that has not scanned since holds neither the record nor the coins. It cannot tell the token from a customer's, and takes one of each value.

**Cost.** A look through the purse for a token that has no invoice of the wallet's.

**Test.** `a_restored_payer_takes_back_its_token_and_the_invoice_stays_open`. A payer now makes [one token for an invoice](../recorded-payments.md), so there is no second.
