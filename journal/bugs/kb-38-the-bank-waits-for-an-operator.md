# kb-38, kb-40: the bank waits for an operator

**Found by** a reader of the manual and the journal (a model). A damaged slot now [serves what is left](kb-40-a-damaged-slot-served-nothing.md). The waits below have no fix.

| Id | The bank waits | Why | Test that is expected to fail |
|---|---|---|---|
| kb-38 | After a power cut everywhere, without `at_risk` | The disks [could be backups](kb-8-a-rollback-that-nobody-remembers.md). | `a_bank_comes_back_by_itself_after_a_power_cut_everywhere` |
| kb-38 | After a restart of containers that get new boot ids, or a second reboot within a minute of a zone's loss | [vouch-5](vouch-5-a-new-boot-id-loses-the-marker.md) | None |
| kb-38 | In `recover`, while `bank.toml` names sequencers that were never added | [rescue-2](rescue-2-nodes-that-could-not-be-started.md) | None |
| kb-40 | In `recover`, for a log file that cannot be read, or a store that kept `access` | [salvage-5](salvage-5-an-unreadable-file-was-waited-for.md), [heir-6](heir-6-apply-unlisted-the-only-holders.md) | None |

**Why kb-38 has no fix.** In one run, every machine loses power and comes back. In the other, the machines are copied at that same moment, the bank runs on and a coin is spent, and the copies are then put back.
Every disk and clock is the same, and so is an archive that had not yet been sent that spend. A bank that starts by itself in the first run honours the coin twice in the second.
So it waits for somebody who can tell. With `at_risk` the archive bounds what the second run can lose, and the bank starts by itself.

The other two rows are the same question. A container with a new boot id looks like a machine that was rebooted to end its marker after a restore. A sequencer that was only planned looks like one that was added and is out of reach.
Their files have the two runs.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Start by itself if the archive ends where the logs do.** The second run's spend was in the archive's lag, so it ends there too. Bounding that lag is `at_risk`.
- **Write a note at a clean shutdown.** A power cut writes none, and a backup can have one.

**Verdict:** kb-38 stands.

## The last row

Each wait stops only a command, and the operator can end it.

- **A log file that cannot be read.** In one run the error is a wrong permission, and the file has the only copy of some spends. In the other it never ends. `recover` sees the same error for as long as it cares to wait.
  Going on would lose those spends in the first run, so the operator chooses: mend the file, or stop that sequencer and accept the loss. The alarm `history` names the file.
- **A store that kept `access`.** It remembers that its peer was removed. In one run a recovery has brought that peer back. In the other the peer was removed because it was stolen, and the thief shows an old plan that lists it.
  The store must refuse the second, so it refuses both until an operator empties its folder.

A model that wrote neither argument tried to beat them, by reading.

| Attempt | Verdict |
|---|---|
| Pass over the log file if another copy has its entries | `recover` does that already for a store or a longer log that it is sure of. Of two logs that both have them it picks one, and does not turn to the other, so that wait could be avoided. Stopping that sequencer ends it, and the other log is then read. |
| Tell a lasting error from a passing one by its code | A disk that gives `EIO` can come back, and a permission can stay wrong. |
| Let the store believe the log, which a thief's old plan cannot change | This beats the two runs as they are written, since only the first has a committed recovery that lists the peer. But take a second run in which the peer was stolen, and the recovery went on from backups that are older than its removal. The log is then the same, and `access` does not say why a node was removed. |

**Verdict:** the first stands if the file is the only copy, and the second stands with that other run. `--store-backup` reads the peer's folder with no such wait.
