# sim-64: an archive that had gone back vouched for the disks

**Found by** the simulator, with `64 --at-risk`: "node 3 serves, though every disk may be a backup". Later changes have reshuffled the seeds.

**How it showed.** An operator lifted `at_risk`, the power failed everywhere, and the bucket went back to an object that still stated the limit. The archive vouched for the disks, and the bank restarted by itself.
With backups in place of those disks, a deposit clears twice.

**A wrong turn.** We first blamed the judge, and let it excuse a bucket that had gone back: "a sequencer can go only by what the bucket holds". But a sequencer also has its log. That change is undone.

**Cause.** The archive vouched if some log reached its end, and the log had a limit or might have one. Nothing compared the limit with what the log held *after* that end.

**Fix.** The archive does not vouch for a log that shows that the bucket may have lost objects. There are two signs:

- A commit that the end's own limit forbids. That needs no lifting, and also covers a last object that is damaged.
- A later entry that lifts the limit, committed or not. That entry commits once it is archived, and a disk may not have heard so.

| Option | Verdict |
|---|---|
| Refuse an end that is behind one which this process has read | It was built, and failed its own test. A sequencer that started later took the archive's word, and vouched for the others. |
| Also refuse a peer's word after such a reading | `84 --at-risk` was stuck: one damaged object held a bank that a voter's marker vouched for. |
| **Go by the log** | Chosen. It covers the first option: a process that has read a later end holds that entry, or has stopped for the lack of it. |

**Cost.** A power cut everywhere needs an operator if it comes while the limit is being lifted, or if the archive's last spends are damaged.

**What is left.** Disks and a bucket that all go back to one moment show nothing. That is [kb-8](kb-8-a-rollback-that-nobody-remembers.md), which has no fix.

**Test.** `an_archive_that_the_logs_show_to_have_gone_back_vouches_for_nothing`, which cleared a deposit twice before.

## Two false alarms of the same judge

New seeds met both while this was tested.

- `60 --at-risk`. The bucket went back, and a recovery then closed it and committed a lifting of the limit. The judge still went by the limit in the lost objects. It now takes note of a closing object wherever that is written.
- `130 --at-risk`. A follower acknowledged entries and was given another disk, and only then did the leader's write of them reach the bucket. The judge had forgotten the acknowledgement, and called a store's copy of them uncommitted. For archived entries it now remembers.
