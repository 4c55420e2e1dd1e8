# patron-8: a restored shop never heard of a rejected payout that was sent after its backup

**Fixed.** Found by a tester of the clients (a model), on real processes of 0.7.0.

**How it showed.** A shop withdrew 900 after its backup, and was restored. It put again what it had open, as the manual said, which was nothing. The payout was rejected, and the money stayed at the bank.

**Cause.** A scan rebuilds a withdrawal from its note, which has no room for the destination. Only the destination leads to the payout's quote.

**Fix.** The melt spells the destination out in its inputs' witnesses, which the bank keeps. A copy reads it when it finds the token spent, derives the quote, and believes it only once the bank calls that quote paid.
From there it is a withdrawal like any other, in wallets too. A copy that is given the wrong destination now also watches the true payout.

| Option | Verdict |
|---|---|
| Tell the shop to put finished withdrawals again. | That was the first answer, and it fails in silence. |
| Seal the destination's hash, and ask about the refund under a dummy password. | The bank never calls a refund with a wrong password paid, and the true one must stay out of URLs. It also needs a second kind of payout. |
| Encrypt the destination. | One coin would hold 68 bytes, not 96. Only the wallet and the bank know those coins, and the bank has the destination anyway. |

**Cost.** A melt's record grows by one witness of about 100 bytes, or two. A restore makes about four more requests for each past withdrawal. One in a retired keyset counts as old at once, so that `balance` does not ask about years of them.

**What it cannot reach.** Melts of 0.7.0 and earlier, archived keysets, and a destination of over 96 bytes whose token is a single coin. Those need the withdrawal to be repeated, as before.
The last would need a token of two coins, which a copy could no longer derive from its amount. `a_restored_wallet_takes_back_a_payout_of_one_coin_to_a_long_destination` is expected to fail.

**Tests.** `a_restored_wallet_takes_back_a_rejected_payout_without_being_given_its_terms`, and the two after it.
