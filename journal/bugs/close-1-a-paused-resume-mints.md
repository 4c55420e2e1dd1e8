# close-1: a `resume-mints` that was paused through a recovery ended its hold

- **Found by** a tester of the last fixes (a model), who tried the stated limit of [gate-1](gate-1-resume-mints-ends-a-later-hold.md)'s fix.
- **How it showed.** The command was started on a stopped bank and paused. A recovery ended 2.5 s after its start. Once continued, it ended the new hold, and a cancelled deposit was minted.
- **Cause.** It took any hold that it was shown in its first 10 s for one that the operator meant.
- **Fix.** `recover` notes the hold's id in `admin/`. `resume-mints` reads that, or `--hold`, before it connects, and ends no other. The first look and its 10 s are deleted.
- **Weighed.** Comparing the hold's age with the command's needs no file, but would end a colleague's later hold of which this operator has not heard. Requiring the id would break the documented command.
- **Cost.** From another copy of `admin/` than the one that ran `recover`, the command refuses, and prints the flag to add. A hold that 0.4.0 made needs none.
- **Tests.** `it_ends_only_the_hold_that_it_was_meant_for_however_long_it_hears_nobody`, and the end of `a_loss_that_is_accepted_on_the_running_bank_holds_mints`.
