# steward-10: a spare sequencer's machine that stayed up does not keep the time

**Found by** a tester of the operator's tools, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** After a stop of 70 s in which only the voters' machines rebooted, log time stayed 73 s behind until `confirm-time`.

**Cause.** Only voters' uptimes anchor log time.

**A likely fix.** Anchor it to spares' uptimes too.

**Test.** `a_spares_machine_that_stayed_up_measures_the_outage` is expected to fail.
