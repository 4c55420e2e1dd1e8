# blink-2: `status` said "no leader" while payments cleared

- **Found by** an outside test, on real processes at d0bce9f9, with `at_risk = 0` and an archive whose syncs took 1.5 s.
- **How it showed.** Every look gave "no leader that a majority of sequencers follow", above a table with a leader and two followers in one term. Payments cleared in 9 to 21 s.
- **Cause.** `status` used the test by which commands choose a view to act on: the leader must also have committed all that its log held when it first answered. It gave that 2 s.
- **Fix.** `status` names the leader that a majority follows, and judges its commits apart. If it commits only some of those entries, an alarm says that payments are slow.
  If it commits none in 5 s, that is a stoppage. Commands that change the bank keep the stricter test.
- **Rejected.** Naming the leader and no more would have shown no stoppage for a bank whose archive is gone. A verdict after 2 s would have called this bank stopped, since it committed about every 3 s.
- **Cost.** A look at a leader that commits nothing takes 5 s, where it took 2. A bank whose commits are more than 5 s apart can still be called stopped.
- **Tests.** `a_leader_that_commits_slowly_is_named_with_an_alarm` and `a_leader_that_commits_nothing_is_a_stoppage`.
