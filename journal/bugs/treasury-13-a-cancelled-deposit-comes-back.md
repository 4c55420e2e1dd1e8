# treasury-13: the manual's steps after a loss bring a cancelled deposit back to life

**Found by** a tester of the treasury (a model).

**How it showed.** The core system sent its reports again, and then its cancellations. A wallet minted in between, so 2,048 existed for a payment of 1,024.

**Cause.** A cancellation could not be recorded before its deposit, or with it.

**Fix.** A cancellation can say `again`. If a recovered bank has nothing of that deposit, one claim books the money and spends it, and the report that
follows adds only the listing. The manual now has cancellations sent first. The commands note theirs in `treasury/cancelled/`, and `deposit` repeats one
ahead of its report, so a core system that runs them is safe for each that has a note.
[ledger-1](ledger-1-a-cancellation-without-a-note.md) is about the others.

Two smaller fixes were wrong. If *every* early cancellation held after a loss, one for the wrong request would get a 200 for ever after, and its payment
would be reported twice. And a claim of only a note and a cancelled output races a mint, which may read the note from one store and miss the output on
another. The leader stops that only if both write the same coins. So the claim has them, and the overdraft check counts what a claim brings itself.

**What remains.** An HTTP core system that keeps the old order is still exposed, and no bank can help it: after the loss, its report is byte for byte
that of a deposit which was never cancelled, and nothing says when its pass is over. A deposit that survives while its cancellation is lost can be minted
until that is sent again, like any lost spend. A second payment that is reported ahead of the first takes its place, here as for any lost deposit.

**Cost.** An empty file for each cancellation, and one step in the upgrade of an HTTP core system.

**Tests.** `a_cancelled_deposit_stays_so_while_the_reports_are_sent_again`, and
`whatever_is_lost_a_cancellation_that_is_sent_again_first_leaves_nothing_to_mint` for every set of lost slots.
