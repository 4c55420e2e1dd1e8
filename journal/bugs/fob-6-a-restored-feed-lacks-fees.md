# fob-6: a restored shop's feed has no fees for what its backup lacks

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** At a bank with `--fee-ppk 1000`, sell an order and take a backup. Make a refund and a withdrawal, serve the backup, and put both again.
Their events had fees of 7 and 6, and now have 0. The balance is right, so the feed adds up to more.

**Cause.** A scan rebuilds a payment from the note on its swap, which has its amount and not its fee. The swap's inputs may be coins that the backup never held.

**A fix to try.** Put the fee in the note. That changes a format that the bank keeps, and would not help the notes that exist.

It is **open**, and no fix was tried. **Test.** `a_restored_feed_has_the_fee_of_a_withdrawal`, which is expected to fail.
