# operator-11: a zone that missed a recovery clears payments with an old disk, and they are dropped

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Zone c was down during a recovery. It came back beside a backup of zone b from before it, while zone a was paused, and the two
confirmed 18 spends. Once b had its own disk again and a woke, those were gone, with no command and no alarm.

**Cause.** Those two are all the voters of the old generation, so they run it. The new one overrules the old whatever that has committed since, and c
follows its two peers into it.

**It is open.** [The hold](../vouching.md) was expected to close it, and does not: zone c kept its marker, so it vouches.

No rule can keep c from confirming those spends. Let c be cut off during the recovery, and never stopped. It sees a stay silent and lose its vote, then b
fall silent, then b return with no marker and a log that agrees with its own. That is just what it sees when zone a is lost and b's machine reboots
over a minute later, where the bank must go on. The nodes that know of the recovery are paused or restored. Distrusting only a sequencer that was
restarted would pass the script, and leave the bug.

The other half could be mended, and has not been. When c meets a generation whose recovery accepted no loss, it could keep its commits and stay out, as a
rival does, until `recover` has stated them. The coins could be spent again meanwhile, but no record would go without a command.

**Test.** `what_a_zone_that_missed_a_recovery_commits_with_an_old_disk_is_not_dropped`, in `crates/sequencer/tests/group/old_disks.rs`, is marked as
expected to fail. It is scripted. It would accept a bank that confirms nothing there, keeps the spend, or raises an alarm.
