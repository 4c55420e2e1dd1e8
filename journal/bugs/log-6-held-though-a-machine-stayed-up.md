# log-6: the bank is held though a machine stayed up

**Found by** a tester of the log (a model).

**How it shows.** One zone's nodes were stopped 40 s before the others, whose machines then rebooted. An hour later the bank was held, and said that
every machine had rebooted.

**Cause.** Anchors are renewed every ten minutes from the voters heard in the last 2 s, so that of a sequencer which is down at that instant is
dropped.

**It is open.** No fix has been tried.

**Test.** `a_machine_that_stayed_up_spares_the_hold_even_if_its_sequencer_stopped_first`, in `crates/sequencer/tests/group/stoppages.rs`, is marked as
expected to fail. It is scripted, with its control.
