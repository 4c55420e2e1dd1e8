# Demoting a silent voter

## The problem

A sequencer that starts cannot tell whether its disk is old. With both peers up it need not: whatever it helped to commit is on one of
them. With a zone down, it and the lost zone may have committed something that the survivor lacks. So in release 0.2.0:

| With a zone down, for however long | The bank |
|---|---|
| A second sequencer's machine reboots | Stopped until an operator accepted an unknown loss |
| One more store is down, and a sequencer's process restarts | Stopped until `recover`, and again at each restart |
| A sequencer's process restarts | Paused for 0.6 to 0.9 s more, for the [roll call](old-disks.md) |

A zone can be down for days, and machines reboot. Yet after the first seconds of such an outage the doubt is empty: the lost zone has
taken part in nothing. The survivors just had no record of that.

## Options

| Option | Why not, or why |
|---|---|
| Shorter waits, or one replica in the roll call | They guard against old disks, and simulated disasters pay twice without them. No proof, so no change. |
| Five voters | With a zone of two down, a rebooted one lacks a proof in the same way. |
| Six voters, two in each zone | It has no worse case, but needs three more machines, and the leader sent 385 MB/s against 154 at a million a second. |
| **Take the silent voter's vote away** | Every commit is then on both of the others, so either is proof for the other. |

The rule was model-checked in `experiments/rollback`, which also showed that the change must go through a joint membership. The rules for
rejoining needed no change: "every other voter is proven" now means one. Nor did a format. The demoted node leaves the list of voters, is
made a learner when it is next heard, and votes again once it has caught up. Keeping it as a learner meanwhile would have taken the one
learner's place, which its replacement may need.

Followers ping each other, so a new leader knows how long the third has been silent and does not start the minute again.

## The case that it makes worse

**A zone is down for over a minute, a second is lost, and then the first comes back.** With three voters, the first and the survivor would
carry on, unless the first had rebooted. Now the first has no vote, and only the pair could give it back. The bank stops until the
second zone returns or an operator runs `tallow recover`. That recovery loses nothing, since the survivor holds every commit.

We took the trade because the worse case needs two zones down at once, when the bank has stopped and operators are at work anyway, and
it costs them one command. The better case is any reboot during an outage, and it used to cost an unknown loss. The same stop follows if
the second zone is lost in the moment between the first one's return and its being seated. `status` says that no zone can be spared until then.

The minute is a judgement, not a measurement. It outlasts a restart and most reboots, so routine work never leaves two voters.

Timekeeping counts voters too. While one is demoted, an outage of over a minute waits for its clock or for an operator
([tally-1](bugs/tally-1-two-clocks-pass-for-three.md)).

## What is left, and said beforehand

In the first minute nothing has changed, and nothing can: an honest reboot looks exactly like an old disk. Nor is there a proof when two
sequencers reboot at once while a signer or store is silent, so they still wait 5 s for it. `status` names whichever of these applies.

## Evidence

Scripted cases restart either survivor by its marker, after a reboot and on an empty disk, with a further store down. Each resumes within
0.5 s of simulated time. Another puts a disk from before the demotion beside the demoted node, and they elect nobody.

No simulated fault lasts a minute, so half of the simulator's sequencers demote after 0.2 to 2 s. In 1,000 seeds, 635 demoted a voter, and 25
met the worse case and recovered. One found a fault: replacing a sequencer, run again after it had finished, was refused if the new one had
just been demoted.

A longer search found another. With one voter demoted and an operator replacing a second, the replacement and the returning voter took
the one learner's place from each other every 70 ms, for ever. The returning voter now goes first.

Each of the simulator's 22 disasters was then run on 50 seeds. Four of the 1,100 failed: one with a cloned process and no demotion, and three
with rival generations. All four passed after separate fixes to rival generations, as did a second run of that disaster. Those fixes
also moved the seeds' schedules, so this is weaker than a diagnosis.

A search of many more seeds found the worst fault, a panic in a new leader. A snapshot makes its receiver a learner in the library, and when the next
entry seated another learner, the library took the two changes for a joint membership of its own making. Its voters then trailed the log's by a
step. It is now taken to each committed membership from whatever it has, which also replaced the special path for recoveries.
