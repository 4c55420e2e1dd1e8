# till-4: after a rotation, the words did not restore a sale whose reply was lost

**Found by** a tester of the fixes to the wallet (a model), who let a shop collect plain invoices after their keyset had stopped issuing, lost one reply, and then lost the folder.

**How it showed.** The payer was told that the coins went to the payee, and the words found none of them. At a bank with a fee, the shop also paid for a second swap of each such sale.
Release 0.3.0 restored these sales, and could not tell their payer who had the coins.

**Cause.** The fix of wallet-known-15 gave invoices spare outputs, which fit any keyset. NUT-13 derives outputs from the keyset's id, so these were random, and every such sale had the
window of [wallet-known-4](wallet-known-4-a-sale-that-the-words-miss.md).

**Fix.** Spare outputs are gone, and such a sale takes the next counters again. To derive them from the seed and the invoice's id would have let a restored shop claim the coins when it was given the
token, but not by the words alone.

**Cost.** [wallet-known-15](wallet-known-15-payee-or-thief.md) was open again, and so was clients-4 for invoices without a lock, until [marks](../marks.md).

**Test.** `the_words_restore_a_sale_whose_reply_was_lost_after_a_rotation`, in `crates/clients/wallet/tests/wallet/rotation.rs`. The market's fires again strike during such sales.
