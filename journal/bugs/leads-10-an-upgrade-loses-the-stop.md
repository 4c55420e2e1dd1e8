# leads-10: after an upgrade from 0.1.0, log time is behind by the length of the stop

**Found by** a tester who followed up leads (a model).

**How it shows.** After a stop of 75 s with no reboot, `status` failed with an alarm about an outage. Payments cleared, but refunds opened and epochs
turned late until it caught up.

**Cause.** 0.1.0 left no anchors, and the timekeeper takes that for a reboot of every machine, though the rule for holding the bank sees from their
uptimes that they stayed up.

**It is open.** No fix has been tried.

**Test.** `an_upgrade_from_the_first_release_with_no_reboot_keeps_the_time`, in `crates/tallow/tests/operating/clocks.rs`, is marked as expected to
fail. It opens the fixture of 0.1.0 with the clocks set four minutes after it was written.
