# The bank records each sale

Copies of a wallet share only their seed. Each [rule](paid-once.md) that guessed from counters whether a lost copy had been paid either sold an invoice twice or turned an honest payer away: sale-1, copy-6, copy-7, copy-9, stall-4, branch-4 and seed-6.

## What was built

A swap may name its sale with 32 bytes, which the wallet derives from its seed, the invoice's id and the amount. The signer adds one write to the claim: an output of 1, under a keyed hash of the name, in an epoch that never expires.
"An output is signed once" does the rest. We had expected a new kind of record in every role. Stores, the leader's check of keys and `recover` did not change at all. The ledger and the audit leave that epoch out of the money.

| Question | Answer |
|---|---|
| Can a stranger or the payer use the name up? | They never see it. The mark's key is in the invoice, so recording that would have needed a signature check. A token of another value has another name. |
| A gateway? | Yes, and it can take plain coins too. The payer then keeps a locked token, and the shop writes a new invoice. |
| Does the bank link more? | A name is random to it. It now sees that two tokens were for one invoice also on other outputs, and that a sale with a lock was by invoice. |
| Retries | The inputs' records are looked at first, as ever. |
| Is 90002 final? | For that name. The spend id does not cover it, since payers of 0.3.0 work the id out. The wallet saves the name with the swap, and never sends that swap without it. |
| A wallet without the invoice | The memo and the value give the name. A payer that takes back its own token names none. |
| After an accepted loss | The record can be lost, or outlive its inputs' records, as any output's can. |

## What lost

| Design | Why not |
|---|---|
| One more locked coin among the inputs, whose secret is the invoice's | It needs no change at the bank. But the shop must buy that coin first, for a swap and a fee, and loses it when a copy was first. |
| A note and an output of 1 in the outputs' keyset | It would shrink to a tombstone, but the books would show new money. |
| The name in the mark | A witness is published, and some locks have no room for one. |

## What went, and what stays

An invoice with a mark's key is never judged by a scan's rows, so its token is neither refused nor doubted for another's coins. The rows stay for invoices of 0.3.0, whose sale [may have no record](bugs/sale-6-a-sale-from-before-the-upgrade.md).
Invoices still name outputs, by which a payer of 0.3.0 knows the payee.

## Cost

A sale's swap is 74 bytes longer and its claim 26, and it takes one more look-up. Each replica keeps 21 bytes on disk and 2 of filter for each sale, for ever. Anybody can add such a record to a swap. Other swaps carry one more byte from gateway to signer.
