# ledger-1: a cancellation that has no note is undone by its report after a loss (open)

**Found by** a tester of the treasury's fixes (a model).

**How it showed.** The command of 0.3.0 cancelled a deposit. After an upgrade, a restore and an accepted loss, the new command sent the reports again, and both
wallets minted: 2,048 for a payment of 1,024. The manual said that the commands were safe in either order, and `recover` named deposits first.

**Cause.** It is the rest of [treasury-13](treasury-13-a-cancelled-deposit-comes-back.md). The command knows a cancellation only by its note in
`treasury/cancelled/`. There is none for one made by 0.3.0, over HTTP, or from another copy of the folder.

**What was done.** The manual and `recover` now give one order for everyone: cancellations first, with `again`. That removes a false assurance, and is no fix.

**What remains.** Whoever sends such a report first is exposed, such as an HTTP core system that keeps the order of 0.3.0's manual. The bank has lost all that could tell
that report from a good one. It could hold mints after a loss until the core system says that its pass is over, but an unchanged core system never would.

**Why no fix exists.** Take two lost histories that follow one backup. In the first the core system reported a deposit, and in the second it then cancelled it, from a place that left no note.
After the restore the disks are the same in both, and so is the treasury's folder, but for a mark, which names an entry and not what it did. The core system sends the same report, and the customer the same mint.
In the first history that mint must clear, with no further call: it is what the released manual promises, and that core system has nothing more to send. So it clears in the second.

A wait of fixed length only moves the race, since nothing bounds how long a pass takes. Only the core system can tell the two apart, which is what `again` is for.

**A second reading** (by a model) looked for anything that survives the restore and differs between the two histories.

- *The mark* could carry the sum of cancellations, and the bank hold mints until that sum is back. But marks of 0.3.0 carry none, a core system need not take any, and a cancellation may follow its last. It would narrow the case, and stop all mints for a core system that sends nothing again.
- *The order of the pass* shows nothing, since the report is the same bytes in both.
- *The customer's quote* is not stored, and a mint carries nothing from the lost history.

So the proof stands. The cancellation that comes too late gets 20002, so the core system does learn which deposit was minted.

**Test.** `a_cancelled_deposit_stays_so_if_its_report_is_sent_again_first`, an expected failure, sends the report both by command and over HTTP.
