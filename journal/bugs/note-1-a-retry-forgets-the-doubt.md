# note-1: a backup that tried `pay` again said "not paid" of a collected payment

**Found by** a tester of the wallet's fixes (a model), on real processes. A tester of the wallet saw it in a restored wallet too.

**How it showed.** The lost wallet had paid. In its backup `pay` failed for lack of money, with no word of that. After more money and a `pay` that gave 4, `settle` said "not paid".

**Cause.** The wallet [doubted](../recorded-payments.md) only payments that were older than its last scan, and a retry is a new one. But it is the invoice's age that counts, and no invoice shows that.

**Fix.** A wallet that was ever restored or has scanned says "untraced" of any invoice that it settles with no token. When its `pay` lacks money, it adds that another copy may have paid.

**Weighed.** A retry could inherit its false start's age, but a restored wallet has no false start.

**Cost.** Such a wallet never says "not paid" to `settle` of an invoice again, even of a new one. It gives 1 in place of 0.

**Test.** `no_copy_calls_off_or_repeats_a_payment_that_its_lost_self_made_with_other_money`.
