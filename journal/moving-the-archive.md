# Moving the archive without a moment in which no place is whole

## The problem

A leader named the new place as soon as it had the bundle. That place lacks the older records until the stores have written their bases, and the old one got no more of the log.
At the target's size the bases take days. A region that was lost meanwhile [lost spends](bugs/ebb-3-a-move-split-the-spends.md) at `at_risk = 0`.

## Options

None but the last was built, so the figures are from [sizing](../docs/sizing.md#the-archive).

| Option | Outcome |
|---|---|
| Count on the new place only once it is complete | Safe, and one line. But at `at_risk = 0` every move, and so every change of key after a theft, stops payments while up to 89 TB is uploaded. |
| Let `recover` read both places | It needs both places and the old key, and the stores cannot read the second by themselves. The new chain also begins at the leader's present state, so without `at_risk = 0` there is a hole between the two. |
| Have `apply` copy the archive first | Everything passes the operator's computer, and a new key changes every header by which objects name each other. |
| Name the new place at once, and go on writing the old one | A restore from the old place would find a log that names the new one, and nothing would say when the old one may be deleted. |
| Name the new place last, and fill it meanwhile | Chosen. |

## The rule

The sequencers' bundles name both places, and each has a shipper. While the log names the old one, its shipper is in charge, exactly as with the old bundle. [One archive at a time](one-archive-at-a-time.md) already made any mix of bundles safe,
so the only new thing is a second writer on which nothing counts. Its objects say that the bank has not arrived. Once the new place is complete and has the log as of the start of the filling, the leader appends `SetArchive`. The log's format is unchanged.

The old place loses its charge if an operator offers the new one with `--without archive`, or restores the bank from another place. The second matters for a drill from a copy that was taken during a move, whose log still names the live bank's old place.

## Wrong guesses

- **That the old place should be in charge only while the log moves to the bundle's own.** A move is called off or redirected by an entry, which at `at_risk = 0` could then never commit.
- **That a bundle without the old place could mean that there is none to wait for.** [Any other folder](bugs/digger-1-another-folder-ended-a-move-early.md) wrote such bundles.
- **That any recovery could end its charge.** [One from the disks](bugs/digger-3-a-recovery-ended-a-move-early.md) leaves it whole.
- **That `apply` could begin a new chain in the new place,** so as to trust nothing that was [copied there](bugs/ebb-4-half-a-copy-passed-for-whole.md). The new place may be another name of the old one, and the only whole chain would have ended.
- **That a power cut during a move could go on needing an operator.** That lasted a second, and would now last days. So the two places vouch for the disks together, once both are read and the new one still says that the bank has not arrived.

## Costs

- During a move the log is uploaded twice: 29 Mbit/s more at the target's size.
- The old place must keep working until the move ends, with the old key. After a theft, the thief's key thus opens the spends of those hours too, if the access key was not replaced.
- During a move `recover` refuses both places without a flag, and the old one gets no bases or scrubs.
- A sequencer may have eight threads that wait for buckets, where it had three.

## What remains

The simulator has one bucket, so moves are tested only in the sequencers' rig and on real processes.
