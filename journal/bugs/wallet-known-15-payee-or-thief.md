# wallet-known-15: the payer cannot tell its payee from a thief

**Found by** the project's own journal, and shown on real processes by a tester of the wallet (a model).

**How it showed.** After a rotation, `settle` said the same of a token that the shop had collected and of one that a thief had.

**Cause.** An invoice names its outputs by a digest, which covers their keyset. Once that stopped issuing, the payee used outputs that the payer knew
nothing of.

**Fix.** An invoice without a lock also lists the blinded points of spare outputs. A point fits any keyset, so the payer can work out the spend id
under each that it knows. They follow the invoice's checksum, where the command line of 0.3.0 passes over them.

Whoever has seen the invoice now knows those points, and can do two things. It can spend the token on them: the payee then finds that in the receipts,
repeats the swap and has the coins, with status 5. Or it can have one signed for a coin of its own: the payee then uses other outputs, as it did
before. Neither starts a scan. That is why the usual outputs stay hidden, and why spare ones count for nothing under a lock, where a third party reads
the evidence.

The first version went by the keysets that the payer happened to know, and 7 of the first 150 market seeds blamed a thief for the payee's spend. A
spend that the invoice does not explain now waits for a new list.

Two other ways were rejected. A digest for the next keyset does not cover `rotate seed`, or an invoice that is older than an epoch. Having the payer
lock the coins when it sees that the keyset has stopped would put its token where its words cannot restore it.

**Cost.** An invoice is 44 letters longer for each coin. Spare outputs are random, so such a sale needs a second swap and its fee, and is open to
[wallet-known-4](wallet-known-4-a-sale-that-the-words-miss.md) in between. The market's fires spare that moment. `Invoice::from_str` of 0.3.0 calls
the longer text damaged, though its `find_invoice` reads it.

**Test.** `the_payer_tells_its_payee_from_a_thief`, and the others in `crates/wallet/tests/wallet/rotation.rs`.
