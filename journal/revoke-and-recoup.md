# Outliving a theft of the signing keys

## The problem

After a theft the operator could freeze everybody for ever, or unfreeze and honour the forgeries. With its keysets frozen, a wallet showed
`0 eur`, and nothing could change that. The key that signs receipts could never be replaced.

## The idea

It is GNU Taler's. The bank already keeps a record of each output B_ that was paid for, with its keyset and amount. Whoever shows the
factor r with B_ = Y + rG has shown that this very coin was paid for. A thief who has seen every B_ still cannot find a second secret and
factor for one, since that takes the discrete logarithm of a hashed point. A record's key has 160 bits under a secret that the thief has, so two outputs of the thief's own could share one after about 2^80 hashes. Short of that, each record is good for one coin, and its serial spends that once.

## A recoup is a spend

| Option | Why not |
|---|---|
| A path of its own | It would need its own retries, sales, locks, change and batches. |
| The factor in the witness | Witnesses are recorded and published, and wallets keep notes there. |
| The `dleq` field that tokens have | Some wallets send it by mistake, and the bank should not come to rely on a leak. |
| **A third kind of backing, beside `C` and `note`** | Chosen. An input is no larger, and the spend id does not cover it. |

| Case | What happens |
|---|---|
| A retry | It is recognised by its spend id before anything else, so one from before the revocation needs no factor. |
| A spend in flight | Its refusal is read at or after the revocation, and no later claim of it can commit. |
| A signer whose view is old | A recoup's claim has a *voucher* for each keyset whose coins it has traced. The leader sends back any that spends a revoked coin without one. Dating claims by the signer's view would have done that too, but at a cost to every payment. |
| A locked coin, and twins | The lock is checked as ever. A forged twin has no output on record. One that was spent before the revocation still bars the real coin, unless its lock names its keyset, as ours do. |
| An expired or archived keyset | Its coins are dead, as before. Outputs are kept for longer than coins can be spent. |
| An accepted loss | A coin whose output's record is lost cannot be recouped. |
| Pooling | A seed that any history has revoked is revoked in all of its keysets. |

## Who bears the loss

A forged coin that was swapped before the revocation bought real ones, and nothing tells those from others. It also used up what its keyset had
issued, so under the old rule the last honest holders would be turned away. A revoked keyset may therefore take back what it issued once more. The
excess is the bank's loss. `audit` shows it as `forged`, and it is a lower bound until every honest coin is back.

## A new key for receipts

| Question | Answer |
|---|---|
| Where from? | From the new seed. Signers have that already, so no new secret travels, and the sealed seeds and the archive's key stay as they are. |
| What names the bank? | Still its first key. The treasury's signatures, and so the ids of deposits, cover it. |
| How does a wallet learn it? | Each receipt carries the later keys, each signed by the one before. So evidence verifies offline against the pinned key, old or new. A wallet remembers the longest such chain, and takes no fresh receipt with less. |
| The thief can sign a successor too | Only to a wallet that has had no true receipt since, and whose gateway the thief holds. No older secret exists that could prevent it. The core system moves real money, so it takes the key from the operator alone. |
| Marks | One that the bank has signed can stop it, so a thief could have. A mark under a revoked key now stops no bank, though [a rival's is still refused](bugs/theft-3-a-revocation-buried-a-rivals-mark.md). |
