# ledger-1: a cancellation that has no note is undone by its report after a loss

**Found by** a tester of the treasury's fixes (a model).

**How it showed.** The command of 0.3.0 cancelled a deposit. After an upgrade, a restore and an accepted loss, the new command sent the reports again, and both
wallets minted: 2,048 for a payment of 1,024. The manual said that the commands were safe in either order, and `recover` named deposits first.

**Cause.** It is the rest of [treasury-13](treasury-13-a-cancelled-deposit-comes-back.md). The command knows a cancellation only by its note in
`treasury/cancelled/`. There is none for one made by 0.3.0, over HTTP, or from another copy of the folder.

The kind is wider than the report. A deposit that is in the backup, and whose cancellation is not, could be minted from the first moment after the recovery, in either order.

**Fix.** A recovery that accepts a loss holds all mints, in the ledger, until an operator runs `tallow resume-mints`. The leader enforces it in `Ledger::check`, which every claim passes.
Reports, cancellations and retries of mints go on. So a core system needs no change, and its order no longer matters. The command names the generation of the hold, so a late copy ends no later one.

The hold is a bit of the recovery's entry, and does not follow from its loss. Otherwise a log of 0.3.0 would hold mints when it is replayed, and its snapshot would not.

**Cost.** After every accepted loss, mints get a 503 until that command, even in a bank that never cancels. That breaks 0.3.0's procedure, where they cleared at once. `recover`, `status` and `audit` name the command, and the
first mint that waits raises the alarm `mints`. A claim costs one more test of an option. The log has a new command, and the ledger and the recovery a new bit each.

**Why it takes a new step.** Take two lost histories that follow one backup. In the first the core system reported a deposit, and in the second it then cancelled it, from a place that left no note.
After the restore the disks are the same in both, and so are the report and the mint that come next. A bank that clears that mint unasked in the first history clears it in the second.

**What failed.** The manual and `recover` first gave only a safer order, cancellations first, and the argument above was taken to show that no fix exists. It shows only that none keeps 0.3.0's procedure. Also weighed:

- *A wait of fixed length* only moves the race, since nothing bounds how long a pass takes.
- *The mark* could carry the sum of cancellations. But marks of 0.3.0 carry none, a core system need not take any, and a cancellation may follow its last.
- *A call of the core system* could end the hold, but every core system would have to learn it. An operator is present at each accepted loss anyway.

**Limits.** An operator who resumes mints before the pass is over is exposed as before. A loss that no recovery noticed holds nothing, nor does one that 0.3.0 accepted: see [gate-2](gate-2-two-losses-hold-no-mint.md). So the manual still puts cancellations first.

**Tests.** `a_cancelled_deposit_stays_so_if_its_report_is_sent_again_first`, which was an expected failure, and `only_mints_are_held_and_until_the_latest_loss_is_answered`.
