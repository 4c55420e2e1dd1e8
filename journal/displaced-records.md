# Displaced records

[Pooling](pooling.md) dropped two kinds of record: a serial that another spend holds, and a deposit's listing. Three bugs followed: relic-20, trail-9 and spool-3. It now writes a stand-in for each, in an epoch of its own
and in the same slot. The stand-in is saved with the rest of its lot, and is then copied, audited and pooled like any record.

| Option | Why not |
|---|---|
| Answer a retry if all its outputs are on record | An output's record does not name its spend. A wallet that reused its outputs would get 200 for a coin that it never got. |
| Take the deficit from the other history's books | Those do not say which fees the two histories share. |
| Drop a tail's deposit whole | It may have been answered, and a rival's committed deposits have the same fault. |
| Pool a payment's record under its own key | A listing would no longer be whole or absent. With two payments for one request, nothing would say whose the listing is. |
| Key a serial's stand-in by the displaced spend alone | A second run with another source would count the coin twice. |

The key covers both spends. That failed once three histories had spent one coin, so each spend now [has a record of its own too](bugs/quake-2-a-third-history-hides-a-displaced-spend.md).

Two spends that share a coin and also an output, such as one melt with different blanks, raise both the deficit and the fees by that output. The books still balance.
