# treasury-known-edge-11: after an unknown loss a melt is paid again, and no total shows it

**Found by** a tester of the treasury (a model).

**How it showed.** With a loss of 0 accepted, 384 was paid out for coins of 256.

**Cause.** The accepted amount limits only overdrafts, and the books have forgotten the melt.

**Fix.** The core system hears of a melt only once the [archive](../archive.md) has it, and every recovery reads the archive. So no loss takes back a melt that was paid.
It costs each of the core system's calls a write to the bucket, and stops those calls while the bucket is down.

**Without an archive it is a limit, since no fix exists.** Let Alice and Bob each hold a coin of 128 at the backup. In one lost history Alice melted hers, and in the other Bob did, with the same quote. The disks are the same after the restore.
So are the core system's records, since a payout does not name its coins. Now Alice melts. In the second history she is honest and must be paid, so she is paid in the first.

The core system's total could be taken off the books, or be carried in its mark. The test and the report's script would then pass, since they have one holder. But with two, Alice is still paid twice, and it is Bob's good coin that
overdraws the keyset and gets a 503. That moves the loss to an honest customer until the operator raises the amount, so it was not built.

A payout that named its coins would let the core system put them back as spent. That would be a new call, which no existing core system makes, and it would not cover the swaps of the same lost history.

**A second reading** (by a model) found no hole. A `Payout` holds a number, an amount, a destination and a quote, and the wallet's quote is made before its coins are chosen. A mark holds a hash of the log, which cannot give back a serial.
Stores or logs that do hold the lost melt are used by the recovery, so this needs all of them gone. The same quote is already caught, since readers match by it. `status` and `audit` say that the amount does not cover lost payouts, and name their numbers.

**Test.** `a_melt_that_the_core_system_has_paid_is_not_paid_again_beyond_the_accepted_loss`, whose bank has an archive, and `while_the_archive_is_down_payments_clear_and_the_core_system_waits`.
