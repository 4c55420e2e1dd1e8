# The bank records each payment

A copy of a payer's folder guessed from a payment's inputs whether the lost wallet had made its token. Unspent inputs prove nothing ([stub-5](bugs/stub-5-frozen-inputs-prove-nothing.md)), a failed payment has
none ([stub-4](bugs/stub-4-a-backup-holds-a-false-start.md)), and a snapshot does not know that it should guess ([purse-4](bugs/purse-4-a-backup-with-an-unfinished-payment.md)).

## What was built

The swap that makes a token carries a name, as a [sale](recorded-sales.md) does, from the seed, the payment's id and its amount. The bank did not change. It lets one swap have that name, so a seed makes one token for
a payment. A wallet that is refused keeps its inputs, scans, and says "untraced".

The bank has no look-up of a name, so "not paid" cannot be checked. A wallet that was ever restored or has scanned no longer says it when it settles an invoice. We first doubted only payments older than the scan, which missed [note-1](bugs/note-1-a-retry-forgets-the-doubt.md).

## What stays

The guess from the inputs is kept only for a payment that began under a wallet or a bank of 0.3.0 or earlier, which named nothing. Our first version kept it for all, and so kept [coin-1](bugs/coin-1-a-needless-untraced.md).

## What lost

| Design | Why not |
|---|---|
| No copy goes on with an unfinished payment | A move of the folder would cost an invoice, and a snapshot would still pay twice. |
| A payment never changes its inputs | Frozen inputs would hold it up for good, and a false start has none. |
| Calling a payment off uses up its name | It would make "not paid" exact, but takes a swap, a fee and a coin that is not frozen. |

## Cost

Each token costs what a sale's record does: one more look-up, and 21 bytes on each replica for ever. The bank can tell the making of a token from a refresh.
A restored wallet cannot pay an invoice again, even if its first token was never handed over or has come back. It needs a new invoice.

## The market's judge

It took "untraced" from the payer of any payment of which either party had lost a wallet. Now a lost wallet of that payer's must have a committed swap for that payment.
Its users call no payment off, and none of their swaps stays unanswered until it is archived, so only the wallet's own tests cover those two causes.
