# Judging a bank that may lose history

## The problem

The simulator kept its faults within one bad disk at a time, so it never saw the double spends that two old backups cause. Going past that
limit is easy. Judging the result is not: some losses cannot be noticed, some are accepted by an operator, and a judge that excuses
too much passes any code.

We first played the new faults against release 0.1.0's rules, with every check off but one: two clients got a 200 for one coin.

| Disaster | Seeds of 200 that spent twice |
|---|--:|
| Logs created again | 94 |
| Three old disks | 85 |
| Two old disks | 73 |
| One old, one empty | 58 |
| Two old, one with an overwritten tail | 56 |
| A flipped bit after a power cut, and a truthful vouch | 54 |
| A disk and its memory folder put back | 36 |
| A copied disk beside its original; the same with its memory folder | 11 each |
| Two or three disks lost; a zone down and a reboot | 0 |

The copied disk spent nothing twice in 200 seeds until we split the network so that copy and original each had a majority.

## Options for the judge

| Option | Why not |
|---|---|
| Excuse by kind of fault: "after two old disks, anything goes unless the bank stops" | It cannot tell a roll call that works from one that is skipped. |
| Ask the nodes what they remember, from the marks that they send | A signer that forgets would be its own excuse. |
| Judge only clients' answers | A lost entry harms a client only if that very coin is spent again, so most breaks need far more seeds. |
| **Keep a tree of histories, and work out knowledge from deeds** | Chosen. |

A signer knows of a commit once it has signed for it, and a store once it has answered or acknowledged from it. Each mark that a node
sends must reach that far. A fork or a recovery then records who was in reach, and stays open for the rest of the run: if one of
those nodes shows later that it knows of the abandoned side, the run fails. That is what catches a late message from a dead process.

"In reach" follows from the faults, not from who answered. A roll call waits 5 s, so whoever is up and linked from the third second on
counts, and in a fork that comes sooner everyone does.

Liveness has the same trap. An operator who always runs `recover` hides a bank that stops for no reason. So once faults end, ours steps
in only for a reason that the simulator can name.

## What it found

| Fault in the bank | How it showed |
|---|---|
| The chain check panicked on an append past the end of the log. | 478 of 500 seeds |
| When all replicas of a range went back past the trimmed log, each skipped ahead and gave up its records' completeness. No recovery was then possible. A store now skips only once a peer can refill it. | 4 of 2,000 seeds |
| `recover` counted on the log of a replaced sequencer that was still running, called the bank healthy, and waited for ever. | 1 of 200 with staggered disks |
| Two racing recoveries overtook each other for ever, since each gave way for less time than a stalled replay is waited for. | 4 of 8,000 seeds |
| After a loss, a second payment rewrote the surviving notes of a deposit, and replicas kept different ones. A recovered bank now looks up every note. | 1 of 8,000 seeds |
| A signer dropped its furthest mark when the sequencer that had given it was replaced. | 1 of 5,000 seeds |
| A voter whose log had forked within a term kept it through every recovery, and refused every leader. | 2 of 2,000, while resumed processes were drawn |
| A fork within a term was forgotten at the next restart, since hashes leave memory. The feed then admitted a store from the other side, and `recover` said that nothing was lost. The feed now checks the chain at a stream's first entry, and the evidence is kept under a term of its own. | 6 of 600 with resumed processes |

The last is not closed. A mark that only a signer holds is still checked only while its hash is in memory. Reading the entry from the
disk for each old mark would close it as far back as the log reaches.

## What we got wrong

- **A restart from an image is not an image.** A sequencer that starts from an old disk and marker holds an election, so it never writes
  a term twice, and the hash chain's mutant could not be caught that way. Machines cannot be cloned, but they are pure functions, so we record
  a process's inputs and replay them into a second one. The last two faults above came from that.
- **The rules cover for each other.** Without the roll call, a store's next poll usually stops the bank anyway. Those mutants need
  schedules in which the nodes that know are briefly silent, or learn late, and chance did not find them in 200 seeds. They are scripted.
- **History is more than spends.** A lost change of treasury key, enrolment or reseed leaves the operator's files ahead of the log. Our
  operator applies them again, and a real one must too.
- **A deposit's records are not all or nothing after a loss.** We first let the judge allow the survivors to be written again, which hid
  the fault above until an audit met it. It now allows that only if they are unchanged.
- **Passing on third parties' incarnations has no safety mutant with three voters.** A voter without proof needs a report from both peers, so
  each fences it directly. The model breaks that rule only with six.

The missing syncs had been caught only as a stuck bank, because peers repair a disk that lost data. Comparing each start of a node with what it
had acknowledged catches both in the first seed.

## The first 32,000 seeds

A few thousand seeds passed, and 54 of 32,000 did not. The rarest causes were worth as much as the common ones.

| Cause | Whose | Now |
|---|---|---|
| A mint sent after its deposit joined an earlier copy at the gateway, and was told "unpaid". 0.1.0 did this too. | The bank's | Mints and locked coins are not shared. We first told latecomers "unavailable", and five scenarios rightly counted that as failed service. |
| A store that had strayed kept an epoch as archived, though the new generation had not archived it. | The bank's | It forgets the stages with the records. |
| A new voter had the only full log, and no store had heard of it, so none answered its roll call. | The bank's | Sequencers pass stores the newest list of members that they know. |
| No store held some range. | The bank's | [It can be recovered](recovery.md#a-range-that-nobody-holds). |
| A recovery committed an entry that its leader had never sent, so the judge had not seen it. | The judge's | It is shown a log's tail when a recovery is. |
| The bank rightly stopped, and the operator knew no reason to step in. | The judge's | Three more reasons: a sequencer has given up its proof while a zone is lost; it waits for a node whose replacement was lost; or an image let a term be led twice. |

## 100,000 seeds

On the bank of commit `f374d81` ten failed. The next section has those that were the judge's.

| Seeds | Check |
|---|---|
| 63736 | A recovery said that nothing was lost, and a signer knew of more. |
| 30383 | A position was committed anew while a signer in reach knew of it. |
| 6758 | An older generation confirmed a position after a newer one had committed. |
| 28058 | Replicas differed after a recovery that left a store silent. |
| 6298, 6839, 58738, 61850 | Stuck |
| 16702, 68701 | An operator's command was refused after a loss. |

Seeds 0 to 5,000 of commit `6f436dc` had reached these paths, among others.

| Path | Seeds that reached it |
|---|--:|
| An entry is lost with its leader | 2,710 |
| A store rebuilds from its peers | 2,429 |
| An epoch is archived | 1,820 |
| A process dies in the middle of writing | 1,158 |
| The voters change | 704 |
| Each of the 17 disasters that seeds draw | 86 to 127 |
| A disaster strikes while a voter is replaced or ranges move | 363 |
| The bank stays stopped after the faults, because history is lost | 384 |
| A recovery loses nothing, starting from a log; from the stores | 313; 383 |
| A recovery states its loss; cannot state it | 83; 1,206 |
| A recovery is interrupted; races another | 346; 623 |
| A fork is excused because nobody in reach remembered | 77 |

## The judge excused too much

Four excuses had each been added to let a seed pass, and each turned a whole check off.

| Cause | It excused | It excuses now |
|---|---|---|
| An unknown loss | Any recovery. One that started from the emptiest replica passed 120 of 120 seeds. | Only what was out of reach. Every record must survive that a store in reach holds or can replay, and no copy in reach may be further than the new log's start. That recovery is the mutant `FullestReplica`, and fails the fifth seed. |
| A memory image | Every stale barrier and every broken promise of a term, for the rest of the run | A barrier of a term that the resumed machine upheld before it had caught up, and that machine's own promises. Two leaders of one term are still excused after any image. |
| A lost record | The comparison of the books with the clients' sums | Nothing. A spend counts once for each time that the surviving log commits it. |
| A lost command, even a step of time | Every refusal over a keyset | A refusal that an undone step of that very keyset explains, once the step had committed |

For a recovery, "in reach" is a node that was well and linked to the command from its start, and what it holds is its last answer that was
delivered. Here we do take a node's word, against our rule above, because working out its complete slots from its deeds would repeat the
store's logic. So a store that understated what it holds would go unnoticed by this check.

### Where the judge was wrong

Two trial fixes came from whoever traced the seeds, and were checked by someone else. Both were right about the cause, and wider than it.

| Seed | Cause | Trial fix | Taken |
|---|---|---|---|
| 6298 | The only full log was on a sequencer that had given up its vote. | It does not count as holding the history. | As it was. Without a disaster some voter holds every commit. |
| 61850 | A sequencer gave up its marker before it had joined by it. | Any second incarnation is a reason to recover. | Only for a sequencer whose disk was harmed. |
| 68701 | The operator froze an epoch that only lost history had opened. | Excused if the epoch is not in the view. | Only if its opening was undone. |
| 30383 | A lost disk's answer reached a signer after the fork. | Excused when the answer is sent, and again when it arrives. | On arrival only, since a lost answer teaches nothing. |
| 6758 | Generations were ranked by number, so the judge followed a silent zone's and not the bank's. | None | They are ranked by when they were planned. Going back past a recovery is judged as a fork. |
| 2 and 76 with `cloned-process` | "False views": a sequencer passed a store the other fork's list of members. | None | Harmless, and meant: a store only finds nodes by it. Such a view must be committed in some history. A signer's must still be true of the sender's own. |

The first 8,000 seeds under the stricter judge, at commit `8a07299`, failed three times, and each was the judge's or the operator's.

| Seed | Cause |
|---|---|
| 3009 | Mending a lost replacement, the operator named an heir that the log did not list yet. |
| 5909 | The answer of a lost disk reached a signer 10 ms before the fork, and so before its next poll. |
| 7074 | Three old disks went back past a recovery, and what they then committed was counted as that recovery's loss. |

## 50,000 seeds with every disaster

At commit `90af289`, with the process images and rival generations in the draw, 54 of about 50,000 seeds failed. The search was stopped there,
since most failures had one cause.

| Seeds | Whose | Cause |
|---|---|---|
| 35 of them | The bank's, in those that were traced | A leader dated locks too early or too late. |
| 80756, and three stuck at the same step | The bank's | A returning voter and a replacement took the learner's place from each other for ever. |
| 21382, 44809 | The bank's | Digests were compared across generations. |
| 22365 | The bank's | One wrong clock held the bank, since a demoted sequencer's was not counted. |
| 336 | The bank's | `recover` took a bank that was clearing for one that had stopped, and chased a loss that kept growing. |
| 46502, 61957 | The judge's | A barrier's reply was the first word of a fork, and the judge learned of commits only from other messages. |
| 70190, and by their signs 10156, 63120 and 83481 | The judge's | The bank went back past a recovery, and the judge still held it to what that recovery had given up. |
| 84699 | The judge's | The loss had become unknown since the operator was told an amount, and the judge held it to that amount. |
| 30190, 85458 | The operator's | A resumed leader refused a replacement once. The operator now tries again. |
| 72994 | The judge's | A slow job outlasted its fault, so a store that counted as well had not synced its mark. |
| 41835 | The script's | The power cut of every machine spared a signer that had just been removed. |

## The last searches for 0.3.0

About 81,000 seeds at `c8806af` failed seven times. About 39,000 at `1c6dbbe` then failed eleven times, ten of them because of the fix for one of those seven.

| Seeds | Whose | Cause |
|---|---|---|
| 8783 | The bank's | A sequencer panicked. |
| 49088, 84860 | The bank's | A committed deposit's retry was refused for its key. It now reads again first. |
| 35746 | The bank's | A new bank anchored its time to the earliest of three clocks that agreed within a minute. With a voter down, one slow clock then dated locks. It now takes the quorum's. |
| 54766 | The bank's | A recovery committed a deposed leader's melt under a number that the core system had already read for another. The log is now cut at such a melt. |
| 1586 and nine more | That fix's | It cut the log whenever a zone was silent, and so dropped a melt that the silent leader had committed. It now needs evidence that a commit is lost. |
| 11301 | The operator's | An audit ran across a fork. |
| 83137 | The bank's | `confirm-time` vouched for clocks within two minutes of its time, and log time went 21 s ahead. It was [mended](measured-time.md#when-all-three-have-rebooted) later. |
| 13061 | The judge's | After a recovery that mixed two forks' stores, one answered "tombstone" for a spent coin whose epoch the chosen log had not archived. |

With a zone silent and no such evidence, a melt in the tail may have been committed, or overwritten by a leader whose other voter has since got an old disk. Nothing in reach tells which. We keep it, because the first
needs no disaster. A long outage is no evidence either, since most are power cuts. So the second case still leaves a customer unpaid, and [no option that we know](rival-generations.md) is right in both. Seed 54766 now takes another course, so only a unit test holds the cut.

All of `0..100000` then ran at `e9707a4`, and five failed. Seed 83137 passed, though nothing was done about its cause.

- **67766** passes under the wider cut, and its first unknown loss had only silence as a reason. So it is probably the case above. **18976** fails under both rules, and has not been traced.
- **53837, 13061 and 81360** have [an entry of their own](forks-within-a-term.md), with the searches that followed.
