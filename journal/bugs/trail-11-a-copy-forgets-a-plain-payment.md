# trail-11, trail-17: a copy spent a token that was handed over, or denied the payment

**Found by.** Testers of the clients (models).

**How it showed.** A restored payer counted an uncollected token as its own and spent it. A snapshot said that it had made no
such payment.

**Cause.** A plain invoice's token lay on the counters, like change, and `settle` took a missing row for proof.

**Fix.** Every token of `pay` is derived from a note, as locked ones were. Without a row, `settle` asks the bank for the
payment's name, and scans if it is used. The cost is that another wallet's restore misses these tokens while they are
uncollected.

**Test.** `every_copy_knows_the_token_of_a_plain_invoice_and_can_settle_it`. The market now requires the same token for every
invoice.
