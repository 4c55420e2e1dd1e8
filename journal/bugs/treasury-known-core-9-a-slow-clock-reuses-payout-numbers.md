# treasury-known-core-9: under a slow clock, two restores of one backup reuse payout numbers

**Found by** a tester of the treasury (a model).

**How it showed.** Alice's payout and Bob's were both number 1000000001, so Bob was never paid.

**Cause.** A clock that is behind the log gives the same fixed jump each time.

**It is open.** No fix has been tried. `recover` could use the sequencers' clocks, and ask for `--last-payout` if those are behind too.

**Test.** `two_restores_of_one_backup_under_a_slow_clock_use_no_payout_number_twice`, which is expected to fail.
