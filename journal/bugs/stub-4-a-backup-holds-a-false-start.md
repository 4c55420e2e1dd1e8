# stub-4: a backup that holds a failed payment lost the later token

**Found by** a tester of the wallet's fixes (a model), on real processes.

**How it showed.** `pay` failed after it had asked the bank, and the folder was backed up. With more money `pay` made a locked token. The backup was copied over the folder. `settle` then said
"not paid", `pay` made a second token, and the first token's coins were gone from the wallet.

**Cause.** A false start was filed under the name that the later token's file takes, so the copy overwrote that.

**Fix.** A false start has a file of its own, which counts only if the other is missing. A backup that an earlier release made still has it under the old name, and still overwrites.

A backup that takes the folder's place has no later file. There `settle` says "untraced" of a false start that is older than the copy, and `pay` leaves it to the bank, which [records each payment](../recorded-payments.md).

**Cost.** One more kind of file in a wallet's folder, and one more look for a deal that has none. A failed payment that is settled after a move or a scan needs a new invoice.

**Test.** `no_copy_calls_off_or_repeats_a_payment_that_its_lost_self_made_with_other_money`.
