# shelf-4: `recover` demanded an allowance for all money ever spent, while each record was on two stores

**Found by** a tester of the disks (a model). The allowance and the false loss are gone. The stores still need `tallow recover` to mend each other.

**How it showed.** The logs were trimmed, and each of three stores lost a different run. `recover` said that spends were "on no store", and refused any amount below 3,600, three times the
money outstanding. Every record was there afterwards, but that sum can never be lowered.

**Cause.** The loss was worked out from whole copies alone, and one missing run makes all of its slots incomplete.

**First fix.** If a damaged copy may fill the gap, the loss is unknown, so `--accept-loss 0` will do. The recount that follows pooling then records what is really missing, and audits allow for no more.

That still stated an unknown loss where there was none, so mints were held, the feeds' numbers jumped, and owed payouts became doubtful.

**Fix.** If damage is the only doubt, `recover` fences the bank and pools before it asks. It then has the sources add up their records. All are of one history and each has a value, so equal totals prove that none is missing.
The generation then begins with no loss. Pooling first became safe once stores took only committed records.

**Cost.** Payments wait while every record is read, and the bank stays fenced if some are missing. `--accept-loss 0` skips the count.

**Where the count proves nothing.** The books do not count tombstones, and count a tail's claims before any store has them. With either, the loss is unknown as before. An archive makes all of this rare, since it is a whole copy.

**What is left.** The stores do not mend each other without that command. They could, but only by a second way to pool and count, which runs while the log does. That was not built.
Letting a damaged peer serve the runs of the wanted ages was weighed too. Merges soon give runs overlapping ages, so it would help only young stores.

**It has no proof.** A second model looked for one, and found none. The union of the three stores can be whole, and a count against the books shows that with no word from an operator, so the bank could do it alone.
Tombstones give no proof either, since a manifest has the row count of a run that is lost. Only a record that every replica has lost [forces the wait](kb-40-a-damaged-slot-served-nothing.md#an-attempt-to-beat-what-remains).
So it stays an open bug. It stops payments, and gives no wrong answer.

**Tests.** `no_amount_is_demanded_for_records_that_damaged_stores_may_have_between_them`, `damaged_stores_lose_nothing_if_their_pooled_records_add_up_to_the_books` and
`damaged_stores_that_have_every_record_between_them_are_recovered_with_no_loss`. What is left has `stores_that_lack_different_runs_mend_each_other`, which is expected to fail.
