# brink-1: sequencers whose log had filled the disk never started again

**Found by** a tester, a model, on real processes.

**How it showed.** With the stores of two zones down, payments went on and the log filled each sequencer's disk. After the stores' return no payment cleared in 90 s, over 100 restarts.

**Cause.** Each start writes a new segment, and only a running sequencer feeds stores or trims.

**Fix.** The log no longer fills its disk. `sequencer/src/log/room.rs` has the levels, by the free space and the spare together.

| Room | A sequencer |
|---|---|
| Under four segments | Trims as if it were over its budget. |
| Under two | Tells its peers, and makes no spare. A leader hands over if a majority has room. If none has, it turns claims away and appends no time, but still commits what is ordered. |
| Under half a segment | Takes no entries. |

A start with little room also cuts the unused end off the last segment, unless that shows damage. So it can start again and again on a disk that other files have filled.

On real processes no sequencer stopped, and a payment cleared within a second of the stores' return.

**Why it waited.** With this fix, `tallow-sim 40 --load` cleared 88% of its best, against 98% without it and a bound of 90. No disk fills in that trial. We built the fix again with the hello's new byte left off the wire, and the run was
then the old one to the last payment. So that byte alone moved the seed. In the failing run the starved leader commits in bursts of about 400 payments every 0.3 s, and stores change their source about twice a second. That is [load-2](load-2-a-pause-excuses-a-backlog.md).

**What lost.**

- A reserve file that a start gives up. Claims would use that room at once, so it needs the gate above as well, and then adds nothing that the cut does not.
- A gate on the leader's disk alone. Followers with smaller disks would fill first.
- Followers that refuse only claims. An operator's command would wait behind those claims in the log, and it may be the one that replaces a dead store.
- Telling peers in the next regular hello. Like disks fill together, so each leader handed over to one whose news was old. In the test the term reached 19 within 100 ms, and the elections used up the last room.

**Cost.** 64 MiB of each sequencer's disk holds no claims. Log time stands still while payments wait, as it does without a leader. A hello has one more byte.

**Not covered.** A disk that 0.7.0 filled to the last block has no spare and no unused end, so it needs a little room before its first start. A disk under a quota that it does not report still fills, and the node stops as before.

**Tests.** The three in `crates/roles/sequencer/tests/group/full_disks.rs`. `a_full_disk_stops_the_node_and_loses_nothing` now hides its disk's free space, so that it still reaches a failed write.
