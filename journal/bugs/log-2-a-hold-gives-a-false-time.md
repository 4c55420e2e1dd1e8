# log-2: a hold after two power cuts gives a false time

**Found by** a tester of the log (a model).

**How it shows.** Power failed for nine minutes, came back for 20 s, and failed for 90 s. The bank was held, and dated its newest entry nine minutes
before its last payment. The manual then leads an operator to accept a loss that did not happen.

**Cause.** Log time is taken for the time of the newest entry, but it stays behind for minutes after an outage.

**It is open.** No fix has been tried.

**Test.** `a_hold_after_two_power_cuts_gives_the_time_of_the_second`, in `crates/sequencer/tests/group/stoppages.rs`, is marked as expected to fail.
It is scripted. It accepts a bank that is not held, or one that gives the true time.
