# kb-24: a recovery loses settings

**Found by** a reader of the manual and the journal (a model). It had three parts, of which two are **open**.

| Part | Cause | State |
|---|---|---|
| After a recovery, an older folder's `apply` undid a fee, schedule or archive. | Each vault forgot what it had agreed with the bank, so that it could apply a lost change again. | Fixed: it forgets nothing. |
| A freeze, revocation or seed is lost if nobody in reach remembers it. | `recover` gets exactly the answers that it would get if the change had never been made. | No fix is possible. |
| A lower `at_risk` of another history is lost. | It is in the books and not in the view, so no amendment carries it. | Not tried. The leader begins its hold on commits at a command, and would have to do so at a recovery's entry too. |

**Cost.** To apply a change again that a recovery has lost, the folder that made it needs `--overwrite`. The refusal says so.

**Tests.** `an_old_plan_undoes_no_fee_after_a_recovery`. Marked as expected to fail: `a_recovery_keeps_a_freeze_that_nobody_in_reach_remembers` and
`a_recovery_keeps_the_lowest_at_risk_of_histories_that_share_an_archive`.
