# What a fork within one term leaves behind

## The problem

A leader that is resumed from an image can commit two entries under one term and position. Only their hashes tell them apart, and a hash is
gone once the log is trimmed. Seed 53837 at `e9707a4` showed what rested on that. A store applied the lost side's entry 54, found the true log
trimmed past it, and copied "the rest" from its peers. It kept its own records beside the copy, and called an unspent coin spent.

The store cannot know that it is on a fork, and nor can anybody else. So whatever mends this happens to every store that the log has left behind.

## The options

| Option | Why not |
|---|---|
| Keep hashes longer, or one in every so many | The entries after the last kept hash stay unchecked, and an old disk can be of any age. |
| Delete the records at the skip, as a store does that is known to have strayed | The fewest lines. But after a recovery from the stores, both other replicas skip at once, and the range is on one disk until they have copied it. Losing that disk would then lose every spend of the range, where it used to lose the last few entries. |
| Delete each piece just before it is copied | Four of sixteen pieces are under way at a time, and both replicas take them in the same order. It risks a quarter of the range. |
| Call the old runs damaged, since a repair already replaces those | Damage is not saved across a restart, and damaged runs cannot be merged, so stacks deepen for the whole copy. |
| Add the copy, and compare digests before answering | It needs a common position, and a store with more records than its peers is never outvoted, for good reason. |
| **Withdraw the old runs, and delete them as each piece is saved** | Chosen. It costs one more list in the manifest. |

These were weighed by reasoning, and only the last was built. No look-up, snapshot or merge sees a withdrawn run, so nothing else in the engine
had to learn of them. If a recovery finds that nobody holds some slots, the store reinstates what it has of them. It copies no more than before, since it
always copied everything, and its merges no longer have repeats to drop.

## The same blindness elsewhere

A search with a disaster forced on every seed is about twenty times denser in these than the ordinary draw. Most of the seeds below need their
`--disaster`. Each case is kept as a test of the role concerned, since any change of logic gives a seed another course.

| Seed | What went wrong | Now |
|---|---|---|
| 1182, cloned process | `recover` said that nothing was lost. The only node that knew better was a store that the lost side had listed, so no sequencer of the other side heard its mark. | The command passes every mark on to the sequencers, which compare hashes. |
| 609, cloned process | A recovery never ended. A store on the fork asked for the log every few milliseconds, and each refusal read on for nobody. That kept all four cached files in use, so the file of an old mark was never loaded. | A pass ends with its last stream. |
| 1240137, cloned process | Stores on two sides compared digests at one position. Two could have outvoted the third, which deletes its records. | A comparison names the hash. |
| 1230156, image | A recovery took up an interrupted one, although two logs and every store held 30 later entries. | It does so only if no copy agrees with more marks. The same run now loses nothing. |
| The same | Every later audit failed, since the source's fork had opened epochs that the recorded loss did not cover. | The loss covers the sources' epochs too. |
| 2580416, rival generation | A store kept a rival's word of where to skip to, and acted on it after it had followed the running generation. It then told everyone that the rival overruled that one, and the bank stopped. | Following the log again cancels that word. |
| 3230975, rival generation | A source had archived an epoch on its fork, which the chosen log then opened. The signer took "archived" for "not signed", and two spends paid for one output. | That answer gives a 503, as it did for an input. |
| 3220816, rival generation | The fullest store had been removed in lost history and left running. It became the source, though every node refuses its certificate. | A store that the operator's roster has dropped is passed over. |
| 3190005, created again | A recovery from nothing gave position zero a term of its own. No snapshot can stand there, so no sequencer that came later could ever catch up. | It keeps term zero. |

We first mended 1230156 by asking whether another copy *extended* the interrupted run's parent. The seed still failed, because its copies had
forked before that parent. Counting marks, as the choice among copies already did, needed less code and covers both.

## Three that were not about hashes

**A signer that knew no sequencer (81360).** It was cut off for 12 s while all three were replaced, and then polled the old ones for ever. Asking
the stores would have failed in the same way for stores. Reading a new bundle without a restart would still need an operator. So a sequencer that
joined after the bank's creation now calls on whoever has not polled it for a second. A bank that has replaced none sends nothing new.

**A leader that its heir refused (1084 with a rival generation, at `c92b89b`).** A replacement was finished in history that was then lost, so the
heir had seen the old node revoked. The old node led again, and waited for the heir to catch up from it before handing over. It now hands over first.

**A loss that kept growing (336).** The only copy of 404 slots was damaged, so the bound was every coin ever spent, and payments in the other slots
raised it between any two commands: 839, 901, 995, 1,171. We had taught the simulated operator to accept twice as much, and added a hint to the
command. That mended the test and not the bank. Fencing before stating the amount would fix it, but a declined command would then stop a bank that still clears most
payments. The command now doubles a bound that rises while it looks, and the simulated operator accepts only what is stated.

## Where the judge was wrong

| Seed | Cause | It now |
|---|---|---|
| 13061 | Only the fork's stores held a range, and they had archived an epoch that the chosen log had not. Signers answer 503 for that, and refuse nothing. We had checked that only for inputs, until 3230975. | Accepts the answer for the epochs that were archived where such a source stood. |
| 51 and 542, resumed process | It took a source on a fork to hold nothing. | Holds it to the records from before the fork, which is stricter. It demands no more of a source that only a lost hash could expose. |
| 1270238, cloned process | Every log was trimmed past the fork, which the [promises](../docs/promises.md#what-cannot-be-detected) list as undetectable. | Excuses a mark that differs only in its hash, if no log in reach has that position. |
| 1230436 and 1300674, rival generation | A leader told a signer or store of a commit before its followers, and the judge learned of commits only from those messages. | Believes that too, if a follower has acknowledged the entry. |
| 1250059, every disk old | A sequencer lost its proof, and was killed 6 ms later, before its next hello showed that. | Reads it from replies to polls as well. |
| 1230028, late news | The core system acknowledged a payout that an excused fork had lost, and was rightly refused. | Allows that for exactly those numbers. |
| 1240735, rival generation | The operator was removing a store that had become its zone's last, when history went back. | Drops that task. |
| 2590385, cloned process | It demanded the records of a store that held spends which an earlier recovery had given up. | Counts that store as off the history. |
| 2590081, cloned process | A signer found a spend's output on one side of an excused fork, and its input absent on the other, and refused. | Excuses that as it does "unspent" from the other side. |
| 2620387, rival generation | It took a branch to have ended at a recovery, though the bank had since gone back to it. | Goes by the branch's latest commit. |
| 2630328, rival generation | It held a leader to a later generation's mark that came without a lineage, and so could have been a rival's. | Counts such a mark only in a poll. |
| 2640026, late news | A sequencer had rebooted between its backup and its restore, unknown to all. That life outranked the restored one, so its delayed reply was believed. | Excuses the receiver, and the promises say so. No rule for choosing an incarnation can beat a life that nobody knows of. |
| 3190142, cloned process | A leader committed in the 2 ms that it took to read an old entry for a mark. | Allows half a second for a mark that is over eight entries back. |
| 3210598, rival generation | It blamed a signer for what a store of a later generation had told it after the fork. | Follows that across generations. |
| 2600145, staggered disks | It counted a store that had skipped ahead as holding everything. | Asks for complete slots. |
| 2610314 and 2590417, rival generation | A replacement of a sequencer was lost. The script then took a second zone away, or the operator replaced a node that was no longer listed. | Waits until that is mended, and replaces the one that is listed. |

An independent check found two of these looser than we had meant. The half second began again at every higher mark. And any reply of a higher incarnation
was excused, whoever had known of that life, which happened 357 times in 400 seeds that needed no excuse. A third excused a refused acknowledgement even after the feed had reached that number
again. All three are now narrow, and every seed under 100,000 that draws a disaster still passes.

The judge was also too weak once. Without the list of doubtful payouts, no melt went unpaid in 2,400 seeds with a rival generation. It now demands the
list itself at every unknown loss, and that mutant fails the first seed.

Stores keep their last 65,536 hashes, so they could have exposed the fork in 1270238. That would only move the limit, and we left it.

The seeds under 100,000 are of commit `e9707a4`, but for 336 (`90af289`) and 51 (`e685c13`). Those from 1,000,000 are of `c1bac78`,
those from 2,000,000 of `5960af4`, and those from 3,000,000 of `d96ad46`.

## The searches

Every seed had a disaster, and rival generations and process images had the largest shares.

| Commit | Seeds | Failed |
|---|--:|--:|
| `fc0b79c` | 3,600 | 4 |
| `c1bac78` | 53,600 | 8 |
| `c92b89b`, with rival generations only, while hunting a mutant | 2,400 | 3 |
| `5960af4` | about 50,000 | 11 |
| `d96ad46` | 25,900 | 5 |

We applied each fix to the commit at which its seed had failed, and saw the seed pass. The exceptions are 609 and 336, which only tests hold, two
seeds at `c92b89b` whose traces showed causes that were mended already, and one of the operator's. The rate did not fall from one search to the next,
so more such cases remain. All of `0..100000`, in which two seeds in five have a disaster, then passed at `bf56e0f` on the first try.

## The simulator's speed

A profile of 12 seeds put about 45% of the time in libsecp256k1, and no other function above 4%. We saw no cheap gain that leaves runs identical.
