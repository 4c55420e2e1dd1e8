# Torn spends

A loss in some ranges leaves part of a spend's records. Its retry was answered on one of them and wrote nothing, so other inputs stayed unspent (relic-19). A melt could instead clear again and be
counted twice (stitch-1), or have its payout filed with no coin spent (stitch-4).

The retry must write its missing inputs. The difficulty is the books, which usually count the spend already, and whose totals must also count every record.

| The claim | Verdict |
|---|---|
| The inputs alone | Their value is booked as fees, and the keyset's balance falls twice. |
| Outside the totals | The next loss's bound, which is worked out from totals, would miss these records. |
| Out of the loss's `unrecorded`, with the rest booked as a recount would | Exact for pooled spends too (stitch-3). But a recount's result would no longer hold at later positions, and the next loss's bound, the stores' turnover and the statements would each need a case for it. Not built. |
| Each input with a *filler*: an output of its value and keyset, which nobody can use | **Chosen.** No balance moves, and audits, pooling and formats see an ordinary claim. |

Fillers were once turned down, since a retired keyset refuses outputs and an empty one calls the claim an overdraft. The ledger now knows a filler by the end of its key, and makes both exceptions.

Any record that names the spend shows a retry: an input, a tab or an allotment. The last counts only if the retry can write [both the coins and the payout](bugs/shim-1-a-retry-restores-half-of-a-melt.md). The tabs hold a copy of the allotment, so a melt whose payout is on file never has to clear again for its change.
A retry's signatures and witnesses are not checked, so each input is written as a plain coin with no witness.

If only a melt's output in the books is left, nothing names the spend. The quote is then `UNPAID`. Any valid melt completes it, with fillers in the place of that output, and its payout is doubtful.

## Costs

- In a bank that has been recovered, the retry of a melt or of a spend of several coins takes one more read, and needs the range of every input. If one is missing it needs the leader, and waits out a freeze.
- A melt with change or locks writes its allotment three times.
- Fillers raise a keyset's `issued` and `spent` alike.

## Limits

- Missing outputs, sales' names and coins of revoked keysets are not written. So a restore misses those outputs, though the retry gets their signatures.
- Where pooling brought only part of a spend, the books stay as the recount left them (stitch-3).
- If a second loss takes a retry and pooling brings it back, its fillers count as a deficit ([shim-3](bugs/shim-3-pooled-fillers-count-as-coins.md)).
- A home-made quote that names a source of a password, and that 0.5.0 melted, has no tab. After a recovery it is `UNPAID` until its melt is sent again, and could take other coins.

## Leads

These come from [the second tests](second-test-of-0.6.md). Only the first was run.

| Lead | Verdict |
|---|---|
| With only its change left, a melt's retry gets 11003 and its quote is `UNPAID`. | True, and the two agree: its coins are unspent and no payout is on file. It is the 11003 of [relic-19](bugs/relic-19-after-loss-in-one-range-retry.md). |
| Two pooled histories that paid one quote with different coins give one payout. | True, and part of kb-22. The second history had lost the first's payout, so the quote took a second coin. Tallow's wallet repeats the same melt. |
| `doubtful_payouts` counts a refiled payout twice. | True. It counts numbers, and a refiled payout cannot tell which lost number was its own. The list has it once. |
| A pooled backup brings back a mint but not its feed item. | As the manual says: another history's deposit is listed once it is reported again. |
