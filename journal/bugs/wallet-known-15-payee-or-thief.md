# wallet-known-15: the payer cannot tell its payee from a thief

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
on them passed for the payee's ([till-5](till-5-a-stranger-spends-on-spare-outputs.md)). Lost money and a false answer are worse than `settle` saying that it cannot tell.

**Fix.** The payee's swap bears a [mark](../marks.md), by a key that the invoice names. The outputs stay on counters, and the invoice shows none, so neither till-4 nor till-5 comes back. The key is derived
from the token's memo and value, so a payee that has only its words is recognised too.

**Cost.** That of marks.

**Test.** `the_payer_tells_its_payee_from_a_thief`, `a_thief_gains_nothing_by_a_mark_that_it_has_seen`, `a_payee_that_has_only_its_words_is_told_from_a_thief`. The market's judge now demands this of every sale.

Undoing the spare outputs moved the market's seeds, and seed 175 then met a gap in the market itself. Two wallets were lost late, and trade went on past their scans. By then a payer who by design never refreshes
had let 1,020 expire, and the market waited for ever for it to pay 7, though its wallet rightly said that it had too little. Such a payment is now dropped. A user who looks after its coins has no such excuse.
The excuse goes by the log's time and the payment's amount. It once also demanded that no token be out, and seed 83 showed that to be wrong: a `send` that is killed and run again leaves one until the end.
