# ledger-3, ledger-4: a payer made a lock that its payee could not open, and took the coin back

**Found by** a tester of the bank's answers (a model).

**Symptom.** Two customers traded 1,024 by hash locks. The victim's wallet accepted the cheat's lock, the bank refused the victim's witness, and the cheat took the refund.

**Cause.** The payer chooses how a lock is spelled, and two spellings shut only the payee's path.

- **ledger-3.** The nonce named another keyset. Since [assay-6](assay-6-a-moved-output-is-burnt.md), every key of such a lock signed a message that only Tallow's library knows.
- **ledger-4.** A hash lock had an empty `pubkeys` tag. The bank then wanted one signature of no keys. All three stock wallets read it as no tag.

**Rule.** A lock opens to its payee's ordinary witness. Where that is not safe, it has no refund either. The empty tag is now no tag. For a moved coin we weighed these:

| Option | Verdict |
|---|---|
| The ordinary witness opens it. | That witness is published, and opens the coin that is named ([wallet-13](wallet-13-a-witness-opens-a-twin.md)). |
| The same, and the secret is spent once in all. | A thief buys goods with a twin at the full price, and so kills the payee's other coin for nothing ([twin-1](twin-1-a-cheap-twin-kills-a-locked-coin.md)). Every named lock would need a search of all keysets too. |
| The same, and status hides the signatures. | A co-signer or a carrier still sees them. |
| Take a nonce that names no real keyset for a random one. | A cheat names the previous keyset. And a verdict would depend on which keysets a signer has heard of. |
| Refuse it to everyone. | That is assay-6 again. |
| **Under `SIG_ALL`, the ordinary witness opens it.** | Chosen. That message covers the bank's signature, which differs between keysets, so the special message was never needed. We had missed this in assay-6. |
| **Otherwise the payee's keys keep the special message, and the refund is shut.** | Chosen. A hash lock whose payee needs no key opens ordinarily, so it keeps its refund. |

A payer who is on the payee's path too can still sign the special message. That gains it nothing, since it could have signed the ordinary one at any time.

**Cost.** An honest output that a carrier has moved loses its refund, if its lock names its coin and is not `SIG_ALL`. Its payee can still open it. The bank cannot do better: that coin and a cheat's
are the same bytes, signed blind. A stock wallet that asks status without a keyset sees the named coin as spent once its `SIG_ALL` twin is, though it still clears.

**The whole kind.** `interop/test_lock_verdicts.py` draws 400 locks in 24 forms, and has cashu-ts and a real bank judge six witnesses for each. On 0.6.0 it finds both bugs, and no third.
cashu-ts accepts several forms that NUT-11 forbids, such as a key of 32 bytes or a repeated field. Wallets differ on what those mean, so they stay shut to everyone.

A payer can also spoil the *token*, with junk in its witness or, under `SIG_ALL`, its `C` in upper case. We only read of these in cashu-ts's source. The lock is sound, and opens to a witness that is made afresh.

**Tests.** `a_moved_coin_that_the_payees_usual_witness_does_not_open_has_no_refund`, `a_moved_coin_that_the_payees_usual_witness_opens_keeps_its_refund` and `an_empty_pubkeys_tag_leaves_a_hash_lock_to_its_preimage`
failed before. The signer's `a_sig_all_twin_of_the_same_amount_neither_opens_nor_uses_up_the_coin_that_is_named` takes over one case of twin-1's test, which asked for a refusal.

## An attempt to beat this proof

A model that did not write the proof tried to beat it, for the cost that a moved output loses its refund.

- **Open the refund some time after the locktime.** The cheat only has to wait for it, since its payee's wallet still cannot make the special witness.

**Verdict:** it stands. The moved coin and the cheat's are the same bytes.
