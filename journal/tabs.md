# Tabs

A loss in some ranges could leave a melt's payout without its other records (relic-24), or those without the payout (relic-21). Nothing could tell, since a [payout on file](payouts-on-file.md) is found only by its number.
Each melt now writes two *tabs*: records under a key from its quote, in the slots of the payout's two copies. So a payout is on file exactly if a tab is.

| What is left | The melt's retry | Another coin for its quote |
|---|---|---|
| A tab | [Writes](torn-spends.md) any missing input, and gets its answer | 20006 |
| An input or its allotment, and no tab | The same, and files the payout as doubtful | Clears, if it comes first |
| Only its output in the books | Clears, and files the payout as doubtful | The same |
| Only change, with or without that output | 11003. The quote is `UNPAID`, and its coins are unspent. | Clears |

| Option | Why not |
|---|---|
| Rebuild the quotes' records from the file, at the recovery | Only signers have the keys, and it takes a pass over every payout. |
| File the payout whenever a retry finds any record missing | The payout is usually still there, and would be listed twice. |
| File a lost payout in the feed | The core system may have paid it before the loss. The doubtful list is the one that it compares with all that it has paid. |
| File lost payouts of any quote | Melts of 0.5.0 have no tabs, so anyone could have each of those listed again. Their nonces name no source, so such quotes are left alone. |

A refiled payout adds nothing to the books. They count it already, or a recount has raised them by whatever was pooled of it.
