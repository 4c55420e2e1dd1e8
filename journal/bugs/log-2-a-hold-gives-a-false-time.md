# log-2: a hold after two power cuts gives a false time

**Found by** a tester of the log (a model).

**How it shows.** Power failed for nine minutes, came back for 20 s, and failed for 90 s. The bank was held, and dated its newest entry nine minutes
before its last payment. The manual then leads an operator to accept a loss that did not happen.

**Cause.** Log time is taken for the time of the newest entry, but it stays behind for minutes after an outage.

**Fix.** The hold itself is now right, since [every power cut holds the bank](../vouching.md). For the time, `Ledger::describe_written_at` adds the part
of the earlier outage that log time still owed, which the ledger records. If the clocks never agreed on that outage, it says "or later". The alarm,
`status` and `recover` all use it.

**Cost.** None. In JSON, `time` is still log time, and `written_at` is new.

**Test.** `a_hold_after_two_power_cuts_gives_the_time_of_the_second`, in `crates/roles/sequencer/tests/group/holds.rs`, cuts the power before and during the
catch-up.
