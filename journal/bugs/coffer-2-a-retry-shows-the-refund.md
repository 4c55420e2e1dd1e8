# coffer-2, assay-9: the payer of a locked coin took its payee's refund

**Found by** a tester of the bank's answers (a model).

**Symptom.** A payer who learnt the payee's melt quote sent the melt again without a witness, got `payment_preimage`, and minted the refund after a rejection.

**Cause.** A retry needs only the inputs' secrets, which the payer of a locked coin knows. Blind signatures are useless to it, but the refund's quote was a bearer secret.

**Fix.** If an input is locked, the refund's quote has the key that opened the lock, and its password covers that key. The allotment records the key, so every retry gets the same quote.
The refund's deposit does not depend on the key, so the rejection and the feeds need no record. Unless one key alone opened every lock, the melt is [refused](assay-8-a-refund-that-nobody-can-mint.md).

| Rejected | Why |
|---|---|
| Checking a retry's witness | Status publishes it. |
| The lock's first key, which needs no record | After a locktime the payer may be the one who melts. |
| The first of several keys that signed | One party to a joint lock could take it all. |
| The key that opened the first lock | This was the first version. A tester (a model) took the refund again, by adding a signed coin of its own (assay-9). |

**Cost.** A melt of locked coins writes one more record, of 15 to 48 bytes. No stock wallet's command signs for such a refund.

**What remains.** A locked melt that 0.5.0 committed keeps its answer, bearer quote included, since its wallet may have no other copy.
Whoever knows every secret of a melt of plain coins, and its quote and blanks, is its owner as far as the bank can tell.
`MeltQuote::with_password` keeps a refund from all of those.

**Tests.** `the_refund_of_a_locked_coin_needs_the_key_that_opened_it` and `a_locked_melt_whose_refund_nobody_could_mint_is_refused` in the signer. The simulator's crowd checks each refund's key.
