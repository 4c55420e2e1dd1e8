# close-1: a `resume-mints` that is paused through a recovery ends its hold (open)

- **Found by** a tester of the last fixes (a model), who tried the stated limit of [gate-1](gate-1-resume-mints-ends-a-later-hold.md)'s fix.
- **How it showed.** The command was started on a stopped bank and paused. A recovery ended 2.5 s after its start. Once continued, it ended the new hold, and a cancelled deposit was minted.
- **Cause.** It takes any hold that it is shown in its first 10 s for one that the operator meant.
- **Not fixed.** A shorter time only narrows it. The operator could be made to name the hold, by a number that `recover` prints. That was not tried.
- **Test.** `it_ends_no_hold_that_is_made_while_it_hears_nobody_for_a_few_seconds`, which is expected to fail.
