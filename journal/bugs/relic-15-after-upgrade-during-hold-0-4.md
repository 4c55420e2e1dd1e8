# relic-15: a hold of 0.4.0 left the deposits owed too high

**Found by** a tester of recovery (a model).

**How it showed.** Release 0.4.0 accepted a loss in one range, and the bank was upgraded. After every report was sent again, `resume-mints` left 2,560 owed in place of 2,048.

**Cause.** The correction needed a floor, and that release recorded none.

**Fix.** Without one, the floor is the totals less what the losses left unrecorded, since nothing else can be counted twice.

**Turned down.** No floor at all. A core system that had not sent everything again would then lower the figure without limit.

**Cost.** None.

**Test.** `a_hold_that_recorded_no_floor_is_corrected_by_no_more_than_its_loss_left_unrecorded`. The tester's script needs the program of 0.4.0, and was not run again.
