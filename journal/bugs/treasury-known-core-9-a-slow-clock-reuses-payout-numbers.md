# treasury-known-core-9: under a slow clock, two restores of one backup reuse payout numbers

**Found by** a tester of the treasury (a model).

**How it showed.** Alice's payout and Bob's were both number 1000000001, so Bob was never paid.

**Cause.** A clock that was behind the log counted as useless, and gave the same fixed jump each time.

**Fix.** The jump needs a clock that moves on, not one that is right. A slow one is now used as it is. If its reading is not past the last number, or is
absurd, the jump is the fixed one plus 1,000,000 for each second from log time to that reading, modulo 194 days.

Asking the sequencers' clocks was the first idea. It fails in the same way when they are slow too.

**Cost.** None in ordinary use. A clock that is set *back* between two restores of one backup still gives lower numbers the second time. They differ from
the first's, and a reader that is past the feed's end is told to stop. `--last-payout` needs no clock.

**Tests.** `two_restores_of_one_backup_under_a_slow_clock_use_no_payout_number_twice`, which failed before, and
`two_restores_under_a_wrong_clock_share_no_number`, which replaces a test that asserted the fixed jump.
