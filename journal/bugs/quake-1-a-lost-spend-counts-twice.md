# quake-1: a spend that a loss took whole is counted twice

**Found by** a tester of recovery (a model), with random stories on real processes. The second count has no fix. That a whole backup does not undo it is an open bug. No coin or payout is lost.

**Steps.** Melt 512 of 1,024. Put every store back to a backup from before that and from before the logs' start, and accept the loss. Retry the melt. Then recover with a `--store-backup` that has it.

**How it showed.** The books had 0 outstanding and 1,024 of payouts, for a true 512 of each, and `audit --recount` passed. With the backup pooled before the retry they were right.
In another story, deposits that were reported again hid 6,050 of the 20,265 in payouts, since those were pooled later. The manual had called the figures lower bounds, in any order.

**Cause.** With no record left, the retry is an ordinary claim. The first count stays as negative [drift](../drift.md), which looks like a record that is lost for good.

**Why the retry must be counted.** Take two runs in which a melt of one coin is lost whole. In the first that melt is sent again. In the second it was for another quote of the same amount, which the core system has paid too.
The bank has the same books and records in both, and gets the same request. Only the second has two payouts.

**What could still be done.** That proof ends once a backup with every lost record is pooled, since whatever drift is then negative was counted twice. But no recovery knows today that it has them all, and the
ledger would have to take back fees and payouts, which nothing else does. Old entries must also replay alike. We left it, and the manual now says to give every backup before payments clear.

**A second model tried to beat the proof, and to stretch it over the backup.** The proof stands, and does not stretch.

| Attempt | Verdict |
|---|---|
| Count no claim while `unrecorded` is above 0, so that each first fills the gap | Both runs are then right once the backup is pooled. But the second is wrong until then, and if no backup comes, new deposits and payouts stay hidden for good. That is the usual case. |
| Ask the core system which quotes it has paid | It may not have read the lost payout in either run, and it knows nothing of swaps' fees. |
| Say that no recovery can know that a backup is whole | False. A store's copy states its complete slots and its mark, which can be compared with the entry from which the books went on. |
| Set the books to the records after such a backup | It is right for the keysets, but not enough. The ledger must remember for each loss and slot what has been pooled, and work out anew the fees, less `honoured_twice`, and the payouts, which share a total with deposits that may have been [corrected](../mending-deposits.md) already. It was not built. |

**What the bank now says.** The first count always leaves inputs that the books count and no store has. Their value is `unrecorded`, in `status`, `audit`, the metrics and each signed statement, and it bounds what can be counted twice.
While it is above zero, the text says that the figures are not exact, and `audit` does not say that the records simply match the books. Before, a loss of known size left no sign in a statement at all.
Another history's pooled records can fill that gap, but those come only with a loss of unknown size, which every report states too.

A statement gives the value as of its signing, and not as of its day. Nodes replay the days that 0.6.0 closed from different checkpoints, so a new figure in a day's closing would make their ledgers differ.

**Tests.** `books_that_may_count_a_spend_twice_say_by_how_much`. `a_melt_that_is_lost_whole_and_retried_counts_once_when_its_backup_is_pooled` is expected to fail.
