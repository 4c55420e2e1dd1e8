# Which program a node runs

**The problem.** Seven bugs ([shift-2 and others](bugs/shift-2-a-node-guessed-its-program.md)) had one cause. A node guessed its program from a list of hashes, a peer's wire
version or a file's name.

**The first rule** was: a node runs the program that the last committed switch names, or a higher release, or stops. Reading it against the rest of the bank broke the last clause twice.

- After a restore, the named file may be gone with the region, and a new build of the same source has another hash. Every node would stop, and only a running bank can be upgraded.
- An operator's certificate can commit a switch. One to a release that does not exist would stop the bank for good, since every replay of the log would meet it.

**The rule now.** A node that lacks the named program goes on, and `status` raises an alarm. It cannot talk to a newer wire version anyway. It notes a switch on its disk only
once it runs that program or has checked it, release included. A program that is older than the note goes on to the staged file, or stops.

**Other options.**

| Option | Why not |
|---|---|
| Ask the staged file for its release, and keep the entry as it was | A node without the file could not tell whether it is ahead or behind. |
| Keep a copy of the program in the data folder | The node can write there, so a break-in would outlast a restart. |
| Keep writing the list of programs to leave | Only 0.5.0 reads it. It keeps its own note, which leads to 0.6.0 for as long as that is staged. |
| For a fresh check, put a random number in the bundles | An interrupted upgrade would need another copy. |
| Check again every few seconds | A program that was called off would be run on every node for ever. |
| Have callers say in their greeting whether they have switched | A caller that lacks the program would still hold a late node for 70 s. |

So the command asks for fresh checks on the metrics port. That request also tells a node that it is switching with the others. One that was not asked in the last 30 s is
late, and hands over as for a restart. A node that is cut off for less than that, just after its check, can still wait 70 s while the other zones serve.

**Not done.** The check opens no log or store with the new program, since the running node holds them. The fixtures of every release cover that.

**Across a change of format.** Two banks of 0.5.0, each with an archive and a fee, were taken to 0.6.0 by 0.5.0's `upgrade` under load. One had `at_risk = 0`, and the other a zone down.
No request failed, and the longest wait was 1.2 s. All 1,257 swaps then gave the same bytes and refused a rival: after the upgrade, after a restart with 0.5.0 still installed, and after a
restore from the archive. This was a trial by hand, since the tests have no program of 0.5.0.
