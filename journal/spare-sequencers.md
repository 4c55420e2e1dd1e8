# Spare sequencers

## The problem

The bank survived one failure. With a zone down, the death of a second sequencer stopped it, and a reboot in [the first minute](demoting-a-voter.md) stopped it until the zone came back.
A dead sequencer was never replaced without a person. The aim was to survive a zone and then any one more machine, unaided, and still to save each spend in two zones.

## The arithmetic

**One spare is not enough, and two sequencers in each zone are.** After a zone and a machine, each of the other two zones must still have a sequencer, whichever zone and machine they were.
So every zone needs two.

**With two in each zone, no fixed set of quorums works.** Call them A1, A2, B1, B2, C1 and C2. After losing C and B2, the bank must commit on A1, A2 and B1. After losing A and B1, it must commit on
B2, C1 and C2. Those two sets share no node, and a partition looks like both cases at once. Weights, witnesses without data and flexible quorums do not help, since each side must also be able to elect a leader.
So the voters have to change between the two failures, and a bank of six can survive them only one after the other.

**With three in each zone, a fixed set works:** nine voters need five, and five are left. It costs three more machines and eight copies of the log on the leader's link, and was not built.

| Working | Voters | Majority | Largest zone | Survives |
|---|---|--:|--:|---|
| Three zones | 1+1+1 | 2 | 1 | A zone |
| Three zones | 2+2+2 | 4 | 2 | A zone, or any two machines |
| Two zones | 2+2, and the silent zone's one | 3 | 2 | Any machine, or any zone once the silent one is back |
| Two zones | 2+2 | 3 | 2 | Any machine |
| Two zones | 2+1 | 2 | **2** | Not allowed: one zone could commit alone |
| Two zones | 1+1 | 2 | 1 | A restart on any disk |

A joint membership needs a majority of both lists, so it spans two zones if either does.

We first wrote here that the change has a price that no design avoids: once A and B commit without C, C cannot stand in for B. That was wrong, and [five voters](#five-voters) avoid it.
The two designs below were compared when both still went to 2+2 after 2 s.

## Two designs

*Spares:* three voters, and three Raft learners. *All voting:* six voters ([the patch](../experiments/all-voting/README.md)). Both go to 2+2 when a zone is lost.

These are from `bench/spares.py`, by turns, three runs each, on a 32-core AMD EPYC virtual machine without IFMA, with `--profile fast` builds. The load was 3,000 wallet-shaped payments a second.
Disks were in memory, and relays in Python added the distance, and some milliseconds more. p99 is that of the worst second and zone.

| | One in each zone, six runs | Spares | All voting |
|---|---|---|---|
| Bytes that the leader sends for a payment, 2 ms apart | 1,191 to 1,227 | 2,040, 2,074, 2,108 | 2,059, 2,574, 2,562 |
| The same, 30 ms apart | 1,094 to 1,109 | 1,734, 2,179, 1,735 | 2,085, 2,091, 2,088 |
| p99 in ms, 2 ms apart | 22 to 25, and once 65 | 26, 22, 22 | 40, 23, 22 |
| Median in the leader's zone, 30 ms apart | 43 | 44, 43, 43 | 42, 42, 42 |
| **Median in the other zones, 30 ms apart** | 42 to 43 | **43, 43, 43** | **75, 74, 74** |
| p99, 30 ms apart | 52 to 68 | 56, 58, 56 | 114, 84, 85 |
| Voters changed after a zone's loss, nine tries | Not for a minute | 2.02 to 2.07 s | 2.01 to 2.06 s |
| Longest wait when the leader's zone is killed | | 63 to 91 ms | 56 to 81 ms |
| 5 s later the leader dies | Stops | 70, 78, 71 ms | 88, 77, 67 ms |
| It reboots instead | Stops | 79, 69, 66 ms | 72, 64, 74 ms |
| It comes back empty instead | Stops | 77, 80, 74 ms | 71, 72, 71 ms |
| Full strength after the leader is lost for good | Never | 2.02, 2.04, 2.06 s | 2.07, 2.05, 2.06 s |

No payment failed, and no answer was wrong. The leader's bytes include its answers to signers and, when its zone's store follows it and not the spare, that store's feed. We take that for the cause of the two levels
in each column, and did not check.

**Spares won.** The designs tie on the link and on healing, which is all the 2 s of waiting. But with six voters the leader and one [local follower](deputies.md) are no majority, so two zones of three pay a second round trip.
Spares also leave a healthy bank on the three voters for which timekeeping, the judging of a slow leader and recovery were worked out. What all voting has over spares is that two machines in different zones may fail
within the same 2 s.

**We had expected spares to be cheaper on the link,** and they are not: the leader sends each the whole log. That is about 1.7 times the bytes, or about 100 MB/s at 50,000 such payments a second if the cost of a payment stays the same.
Smaller entries at this low rate make that an upper estimate. Where the leader's link is the limit, [the log's ceiling](../docs/sequencers.md#the-logs-ceiling) should fall to about two fifths, which was not measured.
Two ways to send less were not built. A zone's voter could pass the log on to its spare, which is a second path of replication. Or a spare could get no log until it is needed, and would then be untested until the worst moment.

## The rules

The leader has one rule, in `voters.rs`: it works out the voters that the working sequencers allow, and moves there through a joint membership. That replaced separate code for demoting a voter, filling a vacancy and choosing a learner.

**Learners left the log.** A learner has no part in safety, so the leader now takes every listed sequencer without a vote for one. No format changed, and the contest for the one learner's place, which once ran for ever, cannot happen.

**The wait is 2 s.** It leaves room for an election within the 5 s that we allow, and outlasts the longest election time-out. A needless swap within a zone costs two entries. A needless move to five voters costs far zones a second round trip until the zone is back.

These had quietly assumed that a zone has one sequencer:

| Where | The danger | Now |
|---|---|---|
| `/ready` | A zone that had just returned was ready before it voted, so a rolling restart could stop the next zone too soon. | A sequencer is ready only while its zone has a vote. |
| `recover`'s proof | It counted all voters but one, so with 2+2 and one zone left it would have called a loss unknown. | The voters that are missing must be in one zone. |
| `recover`'s quorum | With a proof, it did without silent sequencers in two zones. One run could then make voters of A1 and C1, and a second of A2 and B1, and neither would meet the other. We found this by reasoning, and no simulated run has shown it. | With spares, it needs every sequencer of two zones. With one extra sequencer it does so while the voters are a pair, since only then can both halves have a proof. A test had asserted that very case to be allowed. |
| "History lost" | A commit that only a spare held counted as in reach, though a spare cannot be elected. | Only voters count, so `status` sends the operator to `recover`, which reads the spare. |
| Rival generations | A sequencer took any peer for a sign that it was not alone. | The peer must be in another zone. |
| A signer's local follower | It was the zone's first sequencer, which may now be the spare. | Each sequencer says whether it is a spare. |
| The hold | A spare that restarted out of the voters' reach said that the bank was held. The random test of the group found it. | It says whom it waits for. |

## Five voters

A tester cut the leader's links to one zone and then killed the leader's zone. [That stopped a bank with spares](bugs/relay-2-a-leaders-bad-link-costs-a-zone-its-vote.md), and not one without.

| Option | Why not, or why |
|---|---|
| Ask the other voters whom they hear, and hand over to one that hears all | It adds a rule and a message. A zone that was really away for 3 s still could not stand in, so spares would still weaken the bank. |
| Wait longer before going to 2+2 | It gives up the second failure at 5 s. |
| **Add the spares' votes, and take none away: 2+2+1** | Three of five span two zones. The four that work can lose one, and any two zones are a majority. The silent zone loses its vote after the same minute as without spares. |

The first proof showed only that {A1, A2, B1} and {B2, C1, C2} cannot both be quorums. We had read it as forbidding {B1, B2, C1} too, which meets every quorum of A and B.

**The rule for rejoining became the general one.** It said "all of the voters but one are proven", which a rebooted node cannot meet while the fifth voter is away. It now says that every majority has a proven voter, or
two that have reported, and a report gives the size of a majority. Nothing changes for three voters or two. Of four, one may now reboot while another is dead, which used to stop the bank.

During a change the smaller majority counts. The larger looks right, since a joint membership needs both, but a leader commits by the old list until it has applied the change. The model finds two histories with the larger.

The change turned up one more fault, by reading. A spare hears only the leader, so one that was elected took every other voter to have been silent since its own start, and would have ended the minute at once. Its count now begins with its vote.

## Back to three

With five or four voters and one more of them dead, [every commit needed all three that were left](bugs/mender-1-five-voters-need-all-three-that-are-left.md), for a minute. A bank without spares needs two.
Call the three A1, A2 and B1.

| Option | Why not, or why |
|---|---|
| Let either of A1 and A2 make a quorum with B1 | That takes weights, which neither the library nor the rule for rejoining has. |
| Go straight to a pair | It takes the silent zone's vote early, which is relay-2 again. |
| **One voter in each zone, the silent one included** | It is the bank without spares, and it removes a case from `choose`. |

**That alone did not cure the reported case.** Of two voters in a zone the leader kept the newer, which is the former spare, so the loss of both spares still stopped the bank if the leader's spare went first. It now keeps the older.
A leader always keeps its own vote, even if it was a spare: a hand-over with no voter to spare can stall payments, and the bank depends on two machines either way. `status` names them.

**The price.** A voter that is away for over 2 s in this state no longer helps by returning, until it has been promoted again, which takes two entries. If one of the two that vote fails before that, the bank stops as one without spares does.
Before, it would have gone on once any three of the five ran.

The model already had 5 to 3 and 4 to 2 for any silent nodes, since it has no clocks. Three new worlds add a second reboot, 5 to 3 to 2, and 3 to 5 to another 3. They are safe in all of their 43 million states.

## Evidence

**The model** in [`experiments/rollback`](../experiments/rollback/README.md#spares) now has any lists of voters, and lets the leader promote any spare at any time. With one old or empty disk and no witness, a swap, 3 to 5, 5 to 3, 5 to 4, 4 to 3, 4 to 2, and a power cut during a swap or among five are safe in all of their 415 million states.
It breaks if a node that takes itself for a spare skips the rules for rejoining, if it asks the voters on its own disk, if proof takes one voter too few or goes by the larger majority, or if a change skips the joint list.
We expected it also to break if a node ignored lists that are not yet committed, and for a swap it does not. The code keeps that rule.
A search for the break when a power cut is followed by one report too few was stopped unfinished, at 17 GB.
Our first worlds let the leader change back and forth and append at any time, and ran out of memory.

**The simulator's `--spares` mode** gives most banks a spare in each zone, and some two in one zone or none in one. Without a disaster, once its lost zone is gone and the voters are four, it takes one more of them and allows no operator.
600 seeds passed, of which 528 had four voters and 299 lost that further machine. So did 60 with `--spread`, 30 with `--heal`, and 32 with `--at-risk` and a long outage or a lost region.
Each of the 30 disasters then ran on 20 seeds, and `--at-risk` on 60. Two failed:

| Seed | What it showed |
|---|---|
| `staggered-disks` | Two voters went back, and the lost commits were only on spares. One of those had its own promotion in its log, so it passed for a voter. The bank rightly stopped, but named no cause, and the simulator's operator did not step in. Both now go by the voters that are committed. |
| `--at-risk` | The simulator struck the leader 23 ms after it had ended the joint membership, before the others had heard of that commit. They still needed a majority of the old voters, and stopped. The library switches at the commit, so healing ends one message later than the leader thinks. The simulator now waits until all four know. |

Both seeds pass now, though the changes may also have moved their schedules. The first has a scripted case. After those changes only 80 more seeds were run, and all of these are small numbers for a search.

With five voters, the 200, 40, 30 and 40 seeds of CI's four kinds passed, and 40 seeds found the old rule out.

**On real processes,** `tallow chaos run zone-then-one lost-sequencer` checks the answers, and the operator's tests cover `apply`, `upgrade`, `recover` and a power cut with spares.

## What is left

- At half of the ceiling and on a real disk, [the longest wait in three runs](../docs/sequencers.md#how-soon-the-bank-heals) was 322 ms, and the voters changed in 2.0 to 2.1 s. Nothing was measured nearer the ceiling, or between machines. The faults above were kills, which close connections. A silent loss adds an election time-out, and only simulated runs had those.
- In the first minute without a zone, with one of the four dead, a reboot of one of the two that then vote stops the bank until the zone is back, as it does without spares.
- A link that stays bad for over a minute still costs a zone its vote, with spares or without. The leader could hand over to a voter that hears all three zones.
- After a power cut all three voters must return, even if a spare does.
