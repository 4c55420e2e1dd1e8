# steward-10: a spare sequencer's machine that stayed up does not keep the time

**Found by** a tester of the operator's tools, a model, on real processes of 0.7.0.

**How it showed.** After a stop of 70 s in which only the voters' machines rebooted, log time stayed 73 s behind until `confirm-time`.

**Cause.** Only voters' uptimes anchor log time.

**Fix.** Spares' machines get anchors too. Those count only while no voter's does, so a bank whose voters can measure the time judges it as before. Spares' wall clocks never count.

**Cost.** The ledger holds 28 bytes more for each spare.

**Test.** `a_spares_machine_that_stayed_up_measures_the_outage`, which failed before.
