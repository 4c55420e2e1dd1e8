# kb-24: a recovery loses settings

**Found by** a reader of the manual and the journal (a model). It had three parts, of which two are fixed and one has no fix.

| Part | Cause | State |
|---|---|---|
| After a recovery, an older folder's `apply` undid a fee, schedule or archive. | Each vault forgot what it had agreed with the bank, so that it could apply a lost change again. | Fixed: it forgets nothing. |
| A freeze, revocation or seed is lost if nobody in reach remembers it. | `recover` gets exactly the answers that it would get if the change had never been made. | No fix: see below. |
| A lower `at_risk` of another history is lost. | It is in the books and not in the view, so no amendment carries it. | Fixed: the lowest `at_risk` of any history with the same archive stands. Setting one is a remedy, so a history is pooled for that alone. |

**Cost.** To apply a change again that a recovery has lost, the folder that made it needs `--overwrite`. The refusal says so.

**Why a forgotten freeze has no fix.** Take two runs with the same backups. In the first, an operator freezes a keyset after the backups, from a folder that is then lost. In the second, nobody does.
Every machine is then restored. The disks, the operator's remaining folder and the archive are equal in the two runs, so `recover` ends them alike. The first needs the keyset frozen, and the second needs its coins to clear.
Freezing everything after each unknown loss would answer the first by stopping the second, until an operator says what was frozen. That is the question which the checklist asks already.

It breaks the assumption that somebody in reach remembers what a disk has lost. An archive is such a witness, and a `freeze` exits with 0 only once the archive has it.
So a real bank meets this only if that command failed, or if the archive is given up too.

**Tests.** `an_old_plan_undoes_no_fee_after_a_recovery` and `a_recovery_keeps_the_lowest_at_risk_of_histories_that_share_an_archive`.
`a_recovery_keeps_a_freeze_that_nobody_in_reach_remembers` is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Learn of the freeze from wallets or the core system.** A freeze leaves them nothing signed. A core system's mark shows that history is lost, and not what it held.
- **Freeze everything after an unknown loss.** That fails the second run, as the proof says.

**Verdict:** it stands for the freeze itself. The harm does not: an unknown loss now [pauses payments](ebb-9-a-restore-undoes-a-freeze.md) until an operator has had the chance to repeat it.
