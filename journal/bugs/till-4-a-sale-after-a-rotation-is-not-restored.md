# till-4: after a rotation, the words do not restore a sale whose reply was lost (open)

**Found by** a tester of the fixes to the wallet (a model), who let a shop collect plain invoices after their keyset had stopped issuing, lost one reply, and then lost the folder.

**How it shows.** The payer is told that the coins went to the payee, and the words find none of them. At a bank with a fee, the shop also pays for a second swap of each such sale.
Release 0.3.0 restored these sales, and could not tell their payer who had the coins.

**Cause.** The fix of wallet-known-15 gave invoices spare outputs, which fit any keyset. NUT-13 derives outputs from the keyset's id, so these are random, and every such sale now has the
window of [wallet-known-4](wallet-known-4-a-sale-that-the-words-miss.md).

**It is open.** Nothing was built. Spare outputs that derive from the seed and the invoice's id would let a restored shop claim the coins when it is given the token, but the words alone still would not.
A whole fix must stop naming outputs in invoices. The payee would take its next counters when the token comes, and sign the spend id with a key from the invoice, in a witness that the bank keeps
for plain coins too. The payer would read that in the receipt. It needs a new version of the invoice, and another guard against a second payment of one invoice.

**Test.** Expected to fail: `the_words_restore_a_sale_whose_reply_was_lost_after_a_rotation`, in `crates/wallet/tests/wallet/rotation.rs`.
