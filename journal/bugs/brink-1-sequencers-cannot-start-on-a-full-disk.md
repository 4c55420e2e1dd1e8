# brink-1: sequencers whose log had filled the disk never started again

**Open.** The fix below is [a patch](../../experiments/starved-voters/README.md), with which `tallow-sim 40 --load` fails. With it, on real processes, no sequencer stopped, and a payment cleared within a second of the stores' return.

**Found by** a tester, a model, on real processes.

**How it showed.** With the stores of two zones down, payments went on and the log filled each sequencer's disk. After the stores' return no payment cleared in 90 s, over 100 restarts.

**Cause.** Each start writes a new segment, and only a running sequencer feeds stores or trims.

**The patch.** The log no longer fills its disk. `sequencer/src/log/room.rs` has the levels, by the free space and the spare together.

| Room | A sequencer |
|---|---|
| Under four segments | Trims as if it were over its budget. |
| Under two | Tells its peers, and makes no spare. A leader hands over if a majority has room. If none has, it turns claims away and appends no time, but still commits what is ordered. |
| Under half a segment | Takes no entries. |

A start with little room also cuts the unused end off the last segment, unless that shows damage. So it can start again and again on a disk that other files have filled.

**What lost.**

- A reserve file that a start gives up. Claims would use that room at once, so it needs the gate above as well, and then adds nothing that the cut does not.
- A gate on the leader's disk alone. Followers with smaller disks would fill first.
- Followers that refuse only claims. An operator's command would wait behind those claims in the log, and it may be the one that replaces a dead store.
- Telling peers in the next regular hello. Like disks fill together, so each leader handed over to one whose news was old. In the test the term reached 19 within 100 ms, and the elections used up the last room.

**Cost.** 64 MiB of each sequencer's disk holds no claims. Log time stands still while payments wait, as it does without a leader. A hello has one more byte.

**Not covered.** A disk that 0.7.0 filled to the last block has no spare and no unused end, so it needs a little room before its first start. A disk under a quota that it does not report still fills, and the node stops as before.

**Test.** `a_sequencer_starts_again_and_again_on_a_disk_that_other_files_have_filled`, which is expected to fail. The patch has two more, and has `a_full_disk_stops_the_node_and_loses_nothing` hide its disk's free space, so that it still reaches a failed write.
