# kb-27: a node that lies can take or make money

**Found by** the project's own work. It is a **limit**, with two marked tests.

**Symptom.** A gateway gives a swap of plain coins its own outputs. A store does more than the manual admitted: on the signer's rig, one false record bought 2^40 for a coin that never existed, and nothing reached the log.
The manual had said that a store "cannot sign". It need not, since a signer takes "found" for a retry, and a retry's coins are not checked again.

## Why it has no fix

Each case breaks one of the first two assumptions in [the promises](../../docs/promises.md#under-all-of-them). And each has two runs that an honest node cannot tell apart.

| Liar | One run | The other | What fixes the answer in the first |
|---|---|---|---|
| A gateway | The owner swaps plain coins for some outputs. | The gateway read the coins, and chose those outputs. | Cashu signs nothing in such a swap, so the bytes are equal, and a stock wallet's swap must clear. |
| A store | A coin is unspent. One replica of its range is up, and says "absent". | The coin is spent, the log is trimmed, and the same replica says the same. | The bank clears payments with one replica of a range. |
| A sequencer | Zones A and B form a majority while C is cut off, and commit a spend. | The same, but B also tells C that A is down, and commits a rival spend with C. | The bank clears payments with a zone down. A and C each see only an honest run. Outvoting one liar takes four zones. |
| A signer | It signs an output that was paid for. | It signs one that was not. | The signature is blind, so the coin that comes back later fits both. |

## What could be narrowed

None of this was built, and the costs are estimates. Each closes one way to steal, and leaves a lying store the double spend above, which it can repeat until the keyset's books are empty.

| Remedy | Stops | Cost |
|---|---|---|
| A second zone confirms each retry. | Signatures for a false record. Thefts would then show in the log. | A round trip for a retry, and a zone that is cut off answers none. |
| Signers put a MAC in each record. | The same, except for records of earlier releases, which have none and must still be believed | 8 to 16 bytes for each spend in the log, and for each serial on disk |
| Two zones answer every read. | A store's double spend | Twice the look-ups, a round trip between zones, and no payments with one replica |
| Signers sign refusals and statuses. | A gateway's false reports, to wallets that check | A signature for each |
| Four zones, with quorums of three and signed votes | A sequencer | A third more machines, and one or two more round trips |
| Two of three signers sign each output. | A signer, if the log withstands a liar too | About two thirds of the rate, and four more round trips |

The last is the hardest. Cashu's coins can be checked only with the key, so signers would need a private test of equality. And a retry must get the same DLEQ proof, which takes a fixed nonce: a partner who varies
its part then gets two challenges for one nonce, and learns the other share.

Secrets are also plain files, certificates do not expire, and metrics have no password. [The manual](../../docs/security.md) says what follows, and what to guard.

**Tests.** `a_gateway_that_lies_cannot_give_a_swap_its_own_outputs` and `a_store_that_lies_gets_no_signature`, in the signer. Both are expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Have our own wallet send a hash of each coin's signature and the spend id, in place of the signature.** A gateway could then not take its coins. It could still take a stock wallet's, whose request NUT-03 fixes.
- **Check a store's "found" by verifying the retry's coins.** That stops signatures for a coin that never existed. A liar with one real coin can still answer "found" for any outputs.

**Verdict:** it stands. Each row breaks an assumption that the promises state, and each pair of runs is the same to the honest nodes.
