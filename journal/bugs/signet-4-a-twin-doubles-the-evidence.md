# signet-3, signet-4: a payer proves that it paid twice

**Found by** a tester of the fix of [assay-6](assay-6-a-moved-output-is-burnt.md) (a model). That fix caused both, and no release has them.

**Symptom.** A shop took a locked coin of 64. The payer bought a twin under the next keyset, and took that back after the locktime, with the shop's published signature beside its own.
Given both receipts, `tallow wallet verify` said that 128 went to the payee (signet-4).

**Cause.** A lock that names its coin can now be spent under another keyset too, by signing another message. Evidence still judged every witness by the usual one.

**Fix.** A signature is no evidence for a coin whose lock names another. It costs nothing, since no wallet takes such a coin.

**A promise that changed (signet-3).** The first promise still said that a locked secret is spent once in all. Since assay-6 that holds only if its nonce names nothing, and the manual now says so.
Each coin is still honoured once, and no signature opens both. A status without `keyset` can describe the twin, as it can for a plain secret.

**Test.** `a_signature_is_no_evidence_for_a_twin_that_the_payer_took_back` in the wallet.
