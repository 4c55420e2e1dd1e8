# terms-1: a wallet was short of a fee that the bank had dropped

**Found by** `tallow-sim 53 --market`, soon after commit 86a55fa1 let the simulator's operator change the fee.

**Symptom.** A running wallet said that it needed 862 and had 852. The fee had fallen from 2,000 ppk to nothing, and it could have paid.

**Cause.** A token includes its payee's fee, by the keyset that the wallet last saw as active. A wallet hears of a newer one when a swap is
refused, and this payment gave up before it sent any. With one fee for ever, an old list could not matter.

**Fix.** If only the payee's fee is lacking, the wallet asks for the keysets once more before it gives up.

**Test.** `a_wallet_is_not_short_of_a_fee_that_the_bank_has_dropped`
