# loom-3: `status` counts a tail that an unfinished recovery has adopted

**Found by** a tester of the core (a model), in two records of requests under faults. It is fixed.

**Steps.** Pause both followers, send some swaps, and cut the power. Start every node, with the sequencers cut off from each other, and run
`recover --accept-loss 0`. While it waits for its election, run `status --json`.

**How it showed.** The totals included those swaps. The old leader then died, the bank was recovered without it, and they had not happened.
`status` exited with 1 each time, and no client got a wrong answer.

**Cause, by reading.** A sequencer's status has the ledger as of the new generation's first entry, though nothing of that generation has committed. It is what is left of
[bobbin-4](bobbin-4-an-abandoned-recovery-commits-a-tail.md).

**First fix.** A sequencer's status had the totals, fees and payouts of its last commit. That did nothing for a recovery from the stores, which has replaced those books.

**Fix.** `status` shows no money and no epochs until the generation commits, and a sequencer reports no `tallow_money`. A sequencer's status already said so, by having no mark.
That covers both cases, so the first fix is deleted.

**Tests.** `there_are_no_totals_until_a_recovery_has_committed`, `a_status_has_no_mark_while_a_recovery_is_unfinished` and `a_status_has_no_mark_while_a_recovery_from_the_stores_is_unfinished`.
