# fob-6: a restored shop's feed has no fees for what its backup lacks

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e. It is fixed.

**How it showed.** At a bank with `--fee-ppk 1000`, sell an order and take a backup. Make a refund and a withdrawal, serve the backup, and put both again.
Their events had fees of 7 and 6, and then had 0. The balance was right, so the feed added up to more.

**Cause.** A scan rebuilds a payment from the note on its swap, which had its amount and not its fee. An event had no way to say that its fee was unknown.

**Fix.** A plain token's note has the fee in the 33 bytes that a lock would use for the payee's key. Release 0.6.0 ignores those bytes, and the token's secrets do not depend on them.
Any fee that a copy cannot know is `null`: that of a locked payment, of an older note, of a token that was found without its note, and of a sale whose token it has not seen.
Events that an earlier release wrote are left as they were told.

**Weighed.** A locktime has three bytes to spare, but 0.6.0 would read a fee there as a date, and make another token. Saying 0 at a bank whose listed keysets have no fee would be a guess,
since the swap may have spent coins of an archived one.

**Tests.** `a_restored_feed_has_the_fee_of_a_withdrawal` and `a_copy_tells_the_true_fee_of_a_payment_or_none`. The simulator's market holds each fee of a payment against the committed swap.
