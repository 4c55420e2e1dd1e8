# relic-5: after a restore, swaps that were refused as late cleared

**Found by** a tester of recovery (a model).

**How it showed.** Two swaps got 90003 and 12003. Every disk went back to a backup, the loss was accepted, and the same bytes got 200.

**Cause.** Log time resumes at the backup's, and makes up an outage slowly. Deadlines and keysets went by log time alone.

**Fix.** After an unknown loss the leader appends no claim that would be refused at the time that the sequencers' clocks show. It gets a 503. Once log
time has caught up, the leader logs `TimeRegained`, which ends the rule.

**Turned down.** Setting `furthest_time` by the operator's clock: one slow clock would reopen the hole, and the daybook goes by that field. Keeping no
state: every later power cut of that bank would then hold payments up too.

**Wrong at first.** A new leader that had not heard a quorum's clocks gave every claim a 503, as an older test of rivals showed. It now goes by its
own until a peer's next greeting, so if that one clock is slow, a late claim can clear in that moment.

**Cost.** A command and a field of the ledger in format 6. If the backup is older than the active keyset's life, nothing clears until the time is confirmed
or made up. Clocks that the backup already disputed are not believed.

**Test.** `after_an_unknown_loss_nothing_clears_that_the_lost_history_may_have_refused_as_late`
