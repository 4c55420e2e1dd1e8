# loom-3: `status` counts a tail that an unfinished recovery has adopted

**Found by** a tester of the core (a model), in two records of requests under faults. It is fixed where a log goes on, as in those records, and **open** where a recovery starts from the stores.

**Steps.** Pause both followers, send some swaps, and cut the power. Start every node, with the sequencers cut off from each other, and run
`recover --accept-loss 0`. While it waits for its election, run `status --json`.

**How it showed.** The totals included those swaps. The old leader then died, the bank was recovered without it, and they had not happened.
`status` exited with 1 each time, and no client got a wrong answer.

**Cause, by reading.** A sequencer's status has the ledger as of the new generation's first entry, though nothing of that generation has committed. It is what is left of
[bobbin-4](bobbin-4-an-abandoned-recovery-commits-a-tail.md).

**Fix.** Until the generation commits, a sequencer's status has the totals, fees and payouts of its last commit. That costs nothing on a payment's path.

**What is left.** A recovery from the stores has replaced those books. The command could print no totals meanwhile, which changes its JSON, and was not tried.

**Tests.** `a_status_counts_no_claim_that_only_an_unfinished_recovery_has_adopted`. Marked as expected to fail: `a_status_counts_no_claim_that_only_an_unfinished_recovery_from_the_stores_has_adopted`.
