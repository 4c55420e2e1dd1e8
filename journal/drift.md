# One signed drift in the books

## The problem

After a loss, records reach the stores in three ways: a payment clears, a recovery pools them, or a retry writes them again. Only the first knows that the books have not counted the spend.
Release 0.6.0 guessed for the others. A [filler](torn-spends.md) assumed that the books count it, and a raise that they do not, and each raise booked its own fees and deficit for good.
Wrong guesses added up: [shim-3](bugs/shim-3-pooled-fillers-count-as-coins.md), stitch-2, stitch-3 and the books' half of weft-3.

## The rule

Drift is the records, less what ordinary claims counted. Recounts and repair claims only add to it. The books show each total as the counted one plus any positive drift, and only ordinary claims book fees.
The deficit is no running sum, but what is then out of balance.

A small model of recovery, with one keyset and no fees or melts, ran 300,000 random stories. Its books were wrong in 1,599 under the rules of 0.6.0, in 2,551 with repair claims but no drift, and in none with both.
A property test of the real ledger adds fees, melts, deposits, mints and cancellations.

| Option | Verdict |
|---|---|
| Books that equal the records | They would forget real deposits and payouts. |
| Totals that leave out repair claims, and a count of those | The first plan. A recovery compares copies by their totals, so it would miss a lost repair. With the count it could only call that loss unknown. `at_risk` would miss repairs too. |
| **Totals that include every write, and two sums that only grow: gained and lost** | Chosen. Drift is their difference, and the books are the totals less the smaller of the two. A recovery and the archive's hold need no change, and a lost repair has a bound. |
| Fold each positive drift into the count | No later loss could hide a pooled record. But one that is pooled, lost and cleared again would count twice, so order would matter again. Not built. |

## What the model did not have

- **Estimates.** A loss without a recount has only an upper bound, often the whole books. It counts as lost until a recount replaces it, so a retry meanwhile moves no money.
  It would also hide every pooled record for good. So such a loss now awaits a recount, if the books show any.
- **Payouts.** They are outputs in the books' own epoch, beyond its notes. Their sum follows the drift both ways. A raise used up the whole of what the pooled history owed, though a third of its payouts might have come. Now the rest waits for retries.
- **Feeds.** Deposits are numbered by the count alone, since an adopted claim writes a listing that the books have numbered already.
- **Order within an entry.** An acknowledgement clears what repairs made owed. So the summary that stores get of an entry keeps repairs and payout steps in order.
- **Old logs.** Nodes replay them from different checkpoints, so an old raise keeps its effect and counts as claims do. The old running deficit always equalled the imbalance, so it needs no place.

## Wrong guess

We expected the retries of a bank from 0.6.0 to leave its figures alone. In its fixture they raised `outstanding` from 1,424 to 1,520, which is what its clients hold.
That release's raise had set 127 of pooled outputs off against lost ones, and booked their inputs as fees. Those fees stay, since old entries must replay alike, and now show in `deficit` too.
The same steps under the new rule end with the same 1,520, fees of 14 and a deficit of 63.

## Costs

- Another history's fees show as `unmatched`, and not as income. They also lower `deficit`, so `honoured_twice` is shown apart.
- Records that are lost for good hide pooled ones of the same keyset, whichever came first. A spend that is lost whole and retried is [counted twice](bugs/quake-1-a-lost-spend-counts-twice.md).
- A payment tests one more bit, and looks up its keyset in a map that is empty until a recovery.
