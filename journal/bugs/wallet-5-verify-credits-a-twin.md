# wallet-5: `verify` says that a payee got 1,048,576 which the payer kept

**Found by** a tester of the wallet (a model).

**How it showed.** The payer bought one secret, locked to the invoice's key, for 1 and for 1,048,576 under two keysets. The shop received the first. The
payer spent the second to itself with the shop's witness, and showed that receipt as evidence.

**Cause.** That of [wallet-13](wallet-13-a-witness-opens-a-twin.md).

**Fix.** The bank refuses the payer's spend with 10001, so the false receipt cannot be made. A receipt of that kind which 0.3.0 signed still verifies as a
signature, so `verify` must judge it by the invoice. twin-1 has the wallet's side.

**Cost and test.** As for wallet-13: `a_published_witness_opens_no_second_coin`.
