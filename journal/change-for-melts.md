# Change for melts

**The problem.** cashu-ts melts a coin of 8 for 5 with blank outputs, as NUT-08 has it, and got 11005. NUT-08 gives the amounts to the leading
blanks, so they depend on the order of the request. But a retry here may have any order, and the bank stores no replies. If a retry gave the amounts
out afresh, one blank could be signed for two of them, which makes money.

The options were weighed by reading, and the last two were built.

| Option | Why not |
|---|---|
| The spend id covers the blanks with their amounts, as in a swap | A retry in another order would be a rival, and get 11001 for a melt that was paid. |
| Give the amounts by the order of the points | With spare blanks the signed ones are not the leading ones, so a wallet unblinds the wrong outputs. |
| Split the change over all the blanks, by the order of the points | Needs no second read, but fails with more blanks than units of change, and makes more coins. |
| The id covers all the blanks without amounts, and a retry reads the amounts from their records | Built first. It gave [change-1](bugs/change-1-a-retry-outlived-its-blanks.md) and [change-2](bugs/change-2-a-spare-blank-took-the-change.md). |
| **The same id, and one more record that says which blank got which amount** | Chosen. |

The change is ordinary outputs in the melt's claim, so the books and restore needed nothing new. A melt without change keeps the id that it had.

**Cost.** A retry of a melt with change reads twice. If an accepted loss took that record, a retry has no change, where a swap's would sign again.

**Tests.** `crates/roles/signer/src/task/tests/change.rs`. The simulator's melts take change, and its mutant `ChangeFromRecords` gives the amounts out afresh.
