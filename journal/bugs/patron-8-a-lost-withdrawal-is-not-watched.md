# patron-8: a restored shop never hears of a rejected payout that was sent after its backup

**Found by** a tester of the clients (a model), on real processes of 0.7.0.

**How it showed.** A shop withdrew 900 after its backup, and was restored. It put again what it had open, as the manual said, which was nothing. The payout was rejected, and the money stayed at the bank.

**Cause.** A scan rebuilds a withdrawal from its note, which has no room for the destination. The refund's quote needs the destination's hash, so the shop cannot ask about it until the withdrawal is put again.
The manual for shops named only what was open.

**What was done.** The manual now has the shop put again every withdrawal that may be newer than the backup, and says that a `withdrawn` event without an id shows one that is missing. A shop that does so gets the money back.

**What was not tried.** The server could do without that step for future withdrawals. The melt could seal the destination's hash in the mark of one of its inputs, as a swap seals its note, and a scan could read it there.
The shop would then ask about the refund's quote under a dummy password, since a refund's request does not cover the password. That needs a new kind of payout in the wallet's rows, and would serve wallets too.

**Test.** `a_withdrawal_is_paid_out_once_and_comes_back_if_it_is_rejected` follows the manual's steps. `a_restored_wallet_takes_back_a_rejected_payout_without_being_given_its_terms` leaves them out, and is expected to fail.

**No test yet** shows what is left.
