# shelf-4: `recover` demanded an allowance for all money ever spent, while each record was on two stores

**Found by** a tester of the disks (a model). The allowance and the false loss are gone, and most such damage now needs no operator.

**How it showed.** The logs were trimmed, and each of three stores lost a different run. `recover` said that spends were "on no store", and refused any amount below 3,600, three times the
money outstanding. Every record was there afterwards, but that sum can never be lowered.

**Cause.** The loss was worked out from whole copies alone, and one missing run makes all of its slots incomplete.

**First fix.** If a damaged copy may fill the gap, the loss is unknown, so `--accept-loss 0` will do. The recount that follows pooling then records what is really missing, and audits allow for no more.

That still stated an unknown loss where there was none, so mints were held, the feeds' numbers jumped, and owed payouts became doubtful.

**Fix.** If damage is the only doubt, `recover` fences the bank and pools before it asks. It then has the sources add up their records. All are of one history and each has a value, so equal totals prove that none is missing.
The generation then begins with no loss. Pooling first became safe once stores took only committed records.

**Cost.** Payments wait while every record is read, and the bank stays fenced if some are missing. `--accept-loss 0` skips the count.

**Where the count proves nothing.** The books do not count tombstones, and count a tail's claims before any store has them. With either, the loss is unknown as before. An archive makes all of this rare, since it is a whole copy.

## Stores that mend each other

A run holds one table, which is a keyset's serials or its outputs, and the manifest says which even if the file is gone. So a damaged store is still complete in its other tables.
A repair now asks only for the tables in which it has damage, and a damaged peer serves it if it has none in those. In a bank that has had no recovery, the same goes for the runs' ages, so a store's lost young run comes from a peer that has lost an old one.
Every repair asks that way, so it also copies less.

| Option | Verdict |
|---|---|
| Pool the three stores' remains and count them, while the log runs | It would mend all that can be mended, by a second way to pool and count. Pooling stops a store's log, since the log could give a key a second record. |
| Go by ages alone | Merges soon give runs overlapping ages, so it would help only young stores. |
| Go by ages after a recovery too | Unsafe. A pooled record takes the age of its pooling, and a source keeps the ages of another history. A peer would leave out a record that was asked for. |
| **Go by tables, and by ages until the first recovery** | Chosen. It needs no count, since one peer vouches for all that it sends. |

**Cost.** While every replica is damaged in the same records, each store asks the others again 20 times a second.

**What is left.** A store needs one peer that is sound in all that it lacks of some slots. If no store has one, as when each has lost another run of the same table and age, payments in those slots wait for `tallow recover`. It gives no wrong answer.
That has no proof: only a record that every replica has lost [forces the wait](kb-40-a-damaged-slot-served-nothing.md#an-attempt-to-beat-what-remains). **No test yet** is marked for it.

**Tests.** For `recover`: `no_amount_is_demanded_for_records_that_damaged_stores_may_have_between_them`, `damaged_stores_lose_nothing_if_their_pooled_records_add_up_to_the_books` and
`damaged_stores_that_have_every_record_between_them_are_recovered_with_no_loss`, whose damage is now of the kind that is left. For the stores: `stores_that_lack_different_runs_mend_each_other`, which failed before, and `stores_that_are_all_damaged_in_different_tables_need_no_operator`.
