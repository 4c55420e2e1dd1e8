# shelf-4: `recover` demanded an allowance for all money ever spent, while each record was on two stores

**Found by** a tester of the disks (a model). The allowance is gone, and the need for a recovery is **open**.

**How it showed.** The logs were trimmed, and each of three stores lost a different run. `recover` said that spends were "on no store", and refused any amount below 3,600, three times the
money outstanding. Every record was there afterwards, but that sum can never be lowered.

**Cause.** The loss was worked out from whole copies alone, and one missing run makes all of its slots incomplete.

**Fix.** If a damaged copy may fill the gap, the loss is unknown, so `--accept-loss 0` will do. The recount that follows pooling then records what is really missing, and audits allow for no more.

**Cost.** As after any unknown loss, the feeds' numbers jump, and owed payouts become doubtful.

**What is left.** The stores do not mend each other, so the bank stops until an operator acts, and mints are held. Two ways were weighed, and neither was built:

| Way | Why not |
|---|---|
| A damaged peer serves the runs of the ages that are wanted | Merges and copies soon give runs overlapping ages, so it would help only young stores. |
| The source recounts before it is sealed | It must pool before the operator has accepted anything, and payments would wait for a read of every record. |

**Tests.** `no_amount_is_demanded_for_records_that_damaged_stores_may_have_between_them`. What is left has `stores_that_lack_different_runs_mend_each_other`, which is expected to fail.
