# operator-11: a zone that missed a recovery clears payments with an old disk, and they are dropped

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Zone c was down during a recovery. It came back beside a backup of zone b from before it, while zone a was paused, and the two
confirmed 18 spends. Once b had its own disk again and a woke, those were gone, with no command and no alarm.

**Cause.** Those two are all the voters of the old generation, so they run it. The new one overrules the old whatever that has committed since, and c
follows its two peers into it.

**Fix, for the silent loss.** A recovery that accepted no unknown loss has given up no commit. So a sequencer that hears from any node of a commit in an
earlier generation, and lacks it, counts it as missing, as it does [for the treasury's mark](mark-1-a-late-mark-is-passed.md). The bank stops with "history lost",
and the coins clear again only once `recover` has stated the loss and an operator has accepted it. Zone c cannot follow its peers before they have had its report.

Keeping c out, as a rival is, was the first idea. It would keep c's records, but the other two would go on clearing those coins, and no recovery merges two histories.

**No rule can keep c from confirming those spends.** [The hold](../vouching.md) was expected to, but c kept its marker and its vote. Let c be cut off during the
recovery, and never stopped. It sees a stay silent and lose its vote, then b fall silent, then b return with no marker and a log that agrees with its own. That
is just what it sees when zone a is lost and b's machine reboots over a minute later, where the bank must go on. The nodes that know of the recovery are paused
or restored. Distrusting only a sequencer that was restarted would pass the script, and leave the bug.

**Cost.** None in a bank that has lost nothing.

**Test.** `what_a_zone_that_missed_a_recovery_commits_with_an_old_disk_is_not_dropped`, in `crates/roles/sequencer/tests/group/old_disks.rs`.
