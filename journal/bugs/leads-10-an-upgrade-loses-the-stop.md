# leads-10: after an upgrade from 0.1.0, log time is behind by the length of the stop

**Found by** a tester who followed up leads (a model).

**How it shows.** After a stop of 75 s with no reboot, `status` failed with an alarm about an outage. Payments cleared, but refunds opened and epochs
turned late until it caught up.

**Cause.** 0.1.0 left no anchors, and the timekeeper took that for a reboot of every machine.

**Fix.** A log that has never had an anchor takes the time on which all three clocks agree, if every machine has been up for the whole gap and that is at
most 7 days. It would have believed just that gap anyway, only slowly, and the machines' uptime shows that the wait for time servers is over.

**Cost.** None.

**Test.** `an_upgrade_from_the_first_release_with_no_reboot_keeps_the_time`, beside the timekeeper. It was on real processes while it was marked, but
there it would depend on the uptime of the machine that runs it.
