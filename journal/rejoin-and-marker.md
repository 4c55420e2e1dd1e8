# Rejoining, the marker and the operator's vouch

[raft-library.md](raft-library.md) has the five rules for a disk that may be old, and their price: while one zone is down,
a restart in another stops the bank. This entry is about what the prototype left open.
Sessions, lineages and the vouch were later replaced: see [old-disks.md](old-disks.md).

## Sessions

The prototype numbered a node's lives in order. A real process cannot, as the counter would be on the disk in question.
Each life has a random id, and a peer accepts it only when it echoes that peer's current challenge, which then changes.
So a life can be accepted only if it was running after the previous one was accepted.

## The marker

After each sync, and before anything that depends on it is sent, the node writes the frame's identity to a file in tmpfs.
A restart that finds its disk ending at that frame is a plain Raft restart. We went looking for ways in which the marker
could vouch for a bad disk, and found six.

| Danger | Answer |
|---|---|
| The marker lags the disk, which is then rolled back to it | The note is written inside the disk job. If that fails, the process stops. |
| The process dies between the sync and the note | The disk may be one frame ahead, across a change of segment too, and no more. |
| Laundering: start on an old disk, write a marker, restart | The note says whether the node had reached its floor. |
| Two histories reach the same offset | Each start begins a segment with a new random salt. |
| A backup or image restores the marker with the disk | It lives in memory. This rests on the folder really being tmpfs. |
| The node moves to another machine, runs, and is started on the first again | See below. |

The last one was first written off as operator error, then fixed, because "copy it over, try it, go back" is an ordinary
way to abandon a migration. The first machine's marker is perfectly true of its disk. But the start on the second machine
had no marker, so it had to meet both peers. They remember its *lineage*, a random number that only a restart by marker
inherits, and dispute a resumed life with any other; that life then rejoins in full. Peers keep this in memory only, so it
does not help if every peer in reach has restarted since.

The first version disputed any other lineage, and the simulator found the price in one seed of about 12,000: a peer that
had been cut off during a reboot disputed the *newer* lineage, and a healthy majority stood still. A peer now disputes only
a life that has got no further than the lineage it knows had reported.

## Markers that are deleted

logind empties `/dev/shm` of a user's files when that user logs out. The sequencer went on writing to its unlinked file, `status` stayed
green, and weeks later a restart with a zone down stopped the bank. An alarm would have told the operator to restart while all was well, but
the process knows everything that the marker should say, so it now checks the name before each write and creates the file again. That is one
`stat` beside a disk sync. Opening the file by name for each write would have been less code, but anyone can take the name of a deleted
folder in `/dev/shm`, and would then be choosing the file that we write. So the folder is checked again, as at the start.

## Corruption

The prototype's advice was to wipe a replica after a failed checksum. That discards what may be the last good copy of the
undamaged part, and makes two flipped bits on two machines fatal. Instead the node keeps the file, starts from the frames
before the damage, and reports how far the later headers say that its log reached.

That number must not simply join the floor: it may name an entry that was never committed and exists nowhere else, and
the group would wait for it for ever. It matters only when two voters have lost entries. Then they rejoin if the third's
log reaches as far as the lesser of their two claims, and otherwise stop with an alarm. An empty disk claims infinity, so
two empty disks stop the bank instead of silently electing whoever is left, and three are never a new bank.

## The vouch

It is an order to the waiting process, not a flag or a file, so it cannot be left switched on. For a disk with no known
damage it counts as the marker would. For a damaged one it only waives the missing reports, and the floor stays.

## Evidence

Each rule has a scripted case in `crates/roles/sequencer/tests/group/rejoin.rs`. A random test adds kills, power cuts, pauses,
one-way cuts, failing writes, late duplicates and rollbacks of one disk around the replacement of a voter; 3,000 seeds
passed on its first long run.

Not covered: two old disks at once that both have valid checksums and no marker, and a virtual machine that is resumed
with old memory. [chaos.md](chaos.md#a-second-reading) has what the first of those does.
