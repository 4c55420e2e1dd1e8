# relic-8: one `--disks-are-current` also vouches for a later restore

**Found by** a tester of recovery (a model).

**How it showed.** The command ended a hold, and was paused while it waited for a signer. The bank cleared, and was then restored from
backups. The command went on, ended that hold too, and spent coins cleared again.

**Cause.** It started again from the top with the option still set, and named whichever processes were held by then.

**Fix.** The word lapses once the command has seen a leader, or a sequencer that got it has started again.

**Cost.** After a second power cut during the command, the operator must run it again.

**Test.** `a_bank_that_is_held_again_is_not_taken_for_a_slow_election` demanded the second word. It now forbids it, and demands that the
command decline within the same time. A restart before any leader was seen has no test of its own.
