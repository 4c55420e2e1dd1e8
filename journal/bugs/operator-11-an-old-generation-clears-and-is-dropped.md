# operator-11: a zone that missed a recovery clears payments with an old disk, and they are dropped

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Zone c was down during a recovery. It came back beside a backup of zone b from before it, while zone a was paused, and the two
confirmed 18 spends. Once b had its own disk again and a woke, those were gone, with no command and no alarm.

**Cause.** Those two are all the voters of the old generation, so they run it. The new one overrules the old whatever that has committed since, and c
follows its two peers into it.

**It is open.** No fix has been tried.

**Test.** `what_a_zone_that_missed_a_recovery_commits_with_an_old_disk_is_not_dropped`, in `crates/sequencer/tests/group/old_disks.rs`, is marked as
expected to fail. It is scripted. It would accept a bank that confirms nothing there, keeps the spend, or raises an alarm.
