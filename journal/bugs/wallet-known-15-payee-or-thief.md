# wallet-known-15: the payer cannot tell its payee from a thief (open)

**Found by** the project's own journal, and shown on real processes by a tester of the wallet (a model).

**How it showed.** After a rotation, `settle` said the same of a token that the shop had collected and of one that a thief had.

**Cause.** An invoice names its outputs by a digest, which covers their keyset. Once that stopped issuing, the payee used outputs that the payer knew
nothing of.

**A fix that was built, and undone.** An invoice without a lock also lists the blinded points of spare outputs. A point fits any keyset, so the payer can work out the spend id
under each that it knows. They follow the invoice's checksum, where the command line of 0.3.0 passes over them.

Whoever has seen the invoice now knows those points, and can do two things. It can spend the token on them: the payee then finds that in the receipts,
repeats the swap and has the coins, with status 5. Or it can have one signed for a coin of its own: the payee then uses other outputs, as it did
before. Neither starts a scan. That is why the usual outputs stay hidden, and why spare ones count for nothing under a lock, where a third party reads
the evidence.

The first version went by the keysets that the payer happened to know, and 7 of the first 150 market seeds blamed a thief for the payee's spend. A
spend that the invoice does not explain now waits for a new list.

Two other ways were rejected. A digest for the next keyset does not cover `rotate seed`, or an invoice that is older than an epoch. Having the payer
lock the coins when it sees that the keyset has stopped would put its token where its words cannot restore it.

**Why it was undone.** Spare outputs are random, since NUT-13 derives outputs from a keyset's id. So every plain sale after a rotation needed a second swap and its fee, and a folder that was
lost in between lost the sale ([till-4](till-4-a-sale-after-a-rotation-is-not-restored.md)). The market had been changed to spare that moment. And they are public, so a stranger's spend
on them passed for the payee's ([till-5](till-5-a-stranger-spends-on-spare-outputs.md)). Lost money and a false answer are worse than `settle` saying that it cannot tell. Invoices, and the market's
rules, are again those of 0.3.0. A payer who must know should ask for an invoice with a lock.

**A design for this and [wallet-known-4](wallet-known-4-a-sale-that-the-words-miss.md), which is not built.** An invoice names outputs only so that its payer can recognise the payee's spend. The
spend could say so itself:

1. An invoice names a key of its own, derived from the seed, and no outputs. It takes no counters, so unpaid invoices leave no gap.
2. The payee takes the active keyset's next counters when the token comes. The words then restore the sale from its first swap, after any rotation.
3. The swap's first input has a witness with the digest of the outputs, and that key's signature of the invoice's id and the spend id. A spend id covers no witness, so this is not circular.
4. The bank keeps a witness of that shape for a plain coin too. Today `witness_to_record` drops it. Records and receipts have room for one already.
5. The payer works out the spend id from the receipt, and checks the signature.

It needs a new version of the invoice, and a bank that says that it keeps such witnesses. The bank could tell a sale from another swap, unless every swap had one. It would no longer refuse a second token
for an invoice, which widens clients-4 unless each sale also buys one small output that is the invoice's alone. A sale beside a slow scan would still have to wait, or use random outputs.

**Test.** Expected to fail: `the_payer_tells_its_payee_from_a_thief`, in `crates/wallet/tests/wallet/rotation.rs`.

The undoing moved the market's seeds, and seed 175 then met a gap in the market itself. Two wallets were lost late, and trade went on past their scans. By then a payer who by design never refreshes
had let 1,020 expire, and the market waited for ever for it to pay 7, though its wallet rightly said that it had too little. Such a payment is now dropped. A user who looks after its coins has no such excuse.
