# pouch-6: a restore uploaded megabytes for a wallet's past payments

**Fixed, but for its round trips.** Found by a tester (a model): after 250 payments, `restore` uploaded 2.6 MB before it returned.

**Cause.** A restore makes each past payment's token again. For a plain token it asked about 64 outputs, the most that one can have, though the payment's note gives its amount.

**Fix.** With a note, it asks about just the token's outputs.

**What is left.** Each payment that the first pass meets still takes two small requests, one after the other, before `restore` returns.

**Test.** `past_payments_add_little_to_the_first_pass`.
