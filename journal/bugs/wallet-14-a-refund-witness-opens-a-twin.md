# wallet-14: a payee takes a locked payment, and the evidence says that it went back

**Found by** a tester of the wallet (a model).

**How it showed.** The payee handed the payer a twin of 1 with the token's memo. The payer's `receive` signed it with that payment's refund key, and the
payee spent the real coin with that witness. `settle` and `verify` then both said that 4,096 had gone back to the payer.

**Cause.** That of [wallet-13](wallet-13-a-witness-opens-a-twin.md): a witness opened a coin in every keyset. Evidence takes a witness for proof of who spent.

**Fix.** The bank refuses the second coin, so no receipt for it can exist. With that alone the script ended with the 4,096 dead for both parties, so the
wallet must also sign with a refund key only the coins of that payment. twin-1 has that side.

**Cost and test.** As for wallet-13: `a_published_witness_opens_no_second_coin`.
