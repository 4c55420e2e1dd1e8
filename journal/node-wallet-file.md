# The Node wallet's file

In Node a wallet is one SQLite file, and the manual says to back up that file. Two finds showed that this was not safe.

- After a crash during a write, the wallet was two files. A copy of the one was torn, and the journal ruined any backup that was put back ([field-18](bugs/field-18-a-journal-ruins-a-backup.md)).
- An app that copied the folder ended its own lock, and two processes then wrote over each other's pages ([pouch-11](bugs/pouch-11-two-writers-after-a-backup.md)).

## Options

Only the first and the last were built. The others were judged on paper.

| Option | A copy after a crash | A backup that is put back | Work for each write |
|---|---|---|---|
| Write in place, as 0.7.0 did | Torn | Ruined | The changes |
| The same, with a check that the journal is this file's | Torn, and says so only when it is needed | Sound | The changes |
| Two files that are renamed into place in turn | Whole, unless it is made across two writes | Sound | The changes, twice. A second copy of the seed outlives the wallet's deletion. |
| An append-only file of our own, compacted by a rename | Whole | Sound | The changes. It needs a new format, a migration, and a lock that a backup cannot end. |
| **Change a copy, and rename it into place** | Whole, at any moment | Sound | The whole file |

We chose the last. It removes states instead of guarding them: there is no journal and no half-written file, and a reader needs no lock. The format stays, so there is no migration.
Its cost grows with the file, but so do this library's memory and the time that it takes to open, since it keeps every row in memory. If Node wallets of tens of thousands of payments
turn out to be common, build the append-only file.

## What it costs

A payment adds about 8 KB to the file, and a call writes 2.5 times on average (200 sends and 200 receives). These are the medians of 15 writes of ten rows, in three alternate runs of each
build. They ran on a busy virtual machine, whose file system copies every byte and whose syncs are nearly free.

| File | Payments, about | 0.7.0 | Now |
|--:|--:|--:|--:|
| 0.1 MB | 10 | 0.5 to 0.7 ms | 2.9 to 4.0 ms |
| 1 MB | 120 | 0.4 to 0.6 ms | 3.2 to 3.4 ms |
| 6 MB | 750 | 0.4 to 0.5 ms | 7.8 to 9.2 ms |
| 60 MB | 7,500 | 0.5 to 1.1 ms | 59 to 62 ms |

The copy and its syncs run off the event loop. The copy asks for a clone, which Btrfs and XFS can make without copying the bytes. That was not measured.

## Two writers

Node has no `flock`, and SQLite's POSIX lock ends when its process closes any descriptor of the file. So the lock only makes turns orderly, and a write must be safe without it.

Our first idea was to take the lock again for each write. A waiting process would then have stolen the turn in plain use. A further lock for the write alone could be ended by a backup on another thread.

So writers exclude each other by names. Each finishes a draft under a random name in `NAME.tallow-drafts`, deletes every other draft there, reads the file's revision, and renames its draft. Of two writers, take the one
that lists the drafts later. The other's draft was complete by then, so it is either deleted, and cannot be renamed, or already renamed, and the revision shows that. Both may fail, and neither can undo the other's write.

SQLite ignores a folder that cannot be synced, as on Windows and some shared file systems. Our first version would have failed every call on the latter. Those errors are now passed over, and any other is reported.
