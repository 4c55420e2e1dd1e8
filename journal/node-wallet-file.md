# The Node wallet's file

In 0.7.0 a Node wallet was one SQLite file, and the manual said to back up that file. Two finds showed that this was not safe.

- After a crash during a write, the wallet was two files. A copy of the one was torn, and the journal ruined any backup that was put back ([field-18](bugs/field-18-a-journal-ruins-a-backup.md)).
- An app that copied the folder ended its own lock, and two processes then wrote over each other's pages ([pouch-11](bugs/pouch-11-two-writers-after-a-backup.md)).

## Options

| Option | A copy after a crash | A backup that is put back | Work for each write |
|---|---|---|---|
| Write in place, as 0.7.0 did | Torn | Ruined | The changes |
| The same, with a check that the journal is this file's (not built) | Torn, and says so only when it is needed | Sound | The changes |
| Two files that are renamed into place in turn (not built) | Whole, unless it is made across two writes | Sound | The changes, twice. A second copy of the seed outlives the wallet's deletion. |
| Change a copy, and rename it into place | Whole, at any moment | Sound | The whole file |
| **An append-only file, compacted by a rename** | Whole, at any moment | Sound | The changes, and about as much again in compaction |

We first chose the copy, since it needed no new format. That was a wrong trade: a wallet's total cost grew with the square of its history. We had also thought that an append-only file needs a lock which a backup cannot end, and it does not.

## What it costs

A payment adds about 8 KB to the file, and a call writes 2.5 times on average. These are writes of ten rows of 800 bytes, as the range of three runs by turns. The copy had 15 writes in each run, and the log enough to pass one compaction.
They ran on a busy virtual machine, whose file system copies every byte and whose syncs are nearly free. On another day, 0.7.0 took 0.4 to 1.1 ms at every size.

| File | Payments, about | The copy: median, ms | The log: median, ms | Mean, ms | Its compaction, ms |
|--:|--:|--:|--:|--:|--:|
| 0.1 MB | 10 | 2.5 to 3.0 | 0.4 to 0.5 | 0.6 to 0.9 | 4 to 7 |
| 1 MB | 120 | 3.5 to 4.1 | 0.4 to 0.7 | 0.7 to 1.3 | 15 to 23 |
| 6 MB | 750 | 13 to 15 | 0.6 to 0.8 | 1.1 to 1.5 | 80 to 121 |
| 60 MB | 7,500 | 69 to 92 | 0.3 to 0.5 | 0.5 to 0.8 | 562 to 747 |

Reading a compacted file of 60 MB took 191 to 286 ms, against 193 to 454 ms for SQLite. A file may be twice that size before it is compacted. A compaction reads the file on the event loop.

**A file that is cut short no longer says so,** unless the cut is in its compacted part. It cannot be told from a copy that was made during a write, so it is an older backup, and `renew` finds what it lacks.
We weighed a length in the header. `tar` takes a file's size before it reads the header, so a sound backup could then look damaged. A changed bit, or a missing record that another follows, is noticed.

## Two writers

Node has no `flock`, and SQLite's POSIX lock ends when its process closes any descriptor of the file. So the lock only makes turns orderly, and a write must be safe without it.

Our first idea was to take the lock again for each write. A waiting process would then have stolen the turn in plain use. A further lock for the write alone could be ended by a backup on another thread.

So the file decides. Each record names the revision that it follows, and goes to the end in one call. Of two that follow the same revision the first counts, and each writer reads back whether it won. NFS has no atomic append, so there the lock must hold.

A compaction first appends a seal, after which no record counts. Otherwise a process that still has the old file open could have a write confirmed there, which would be lost. A race of three processes did not show that loss in three runs without the seal, so one test stages it.

Whoever finds a seal compacts the file itself. Each finishes a draft under a random name in `NAME.tallow-drafts`, deletes every other draft there, reads the file's revision, and renames its draft. Of two writers, take the one
that lists the drafts later. The other's draft was complete by then, so it is either deleted, and cannot be renamed, or already renamed, and the revision shows that. Both may fail, and neither can undo the other's write.

SQLite ignores a folder that cannot be synced, as on Windows and some shared file systems. Our first version would have failed every call on the latter. Those errors are now passed over, and any other is reported.
