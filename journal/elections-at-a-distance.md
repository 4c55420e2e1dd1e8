# Elections at a distance

## The problem

Every timer of an election was a constant, chosen for zones 2 ms apart. From about 40 ms the followers [split the vote for minutes](bugs/region-1-no-leader-between-regions.md). The simulator could not see it, since
its zones were at most 12 ms apart. The aim: when the leader is lost, at any distance up to 100 ms, no payment waits over 150 ms and six round trips.

## Counting the round trips

Let R be the round trip, and T the time-out of 90 ms. The payment that waits longest set out R/2 before the fault, from a third zone, and its claim was lost.

| Step | With a pre-vote, as it was | Now |
|---|--:|--:|
| The claim goes to the old leader, whose last heartbeat comes back | R + T | R + T |
| Pre-vote | R | R/2 |
| Vote | R | R |
| The first entry commits | R, or 2R if the logs differ | R |
| The signer hears of it | R/2 and up to a poll's interval | R/2 |
| Its claim, read too early, is sent back | R | |
| Its claim commits | 2R | 2R |
| In all | 7.5R to 8.5R + T | 6R + T |

So more jitter, which would have ended the split votes, could not meet the bound. Each change below removes one part of the difference. They were made together, so the gains are counted and not measured apart.

- **A tie is broken in every term.** The better log, or else the higher id, goes first. The rule lapses after one election's time, so a candidate that cannot win holds up nobody for long.
- **A rival's request for a pre-vote counts as its consent.** It shows that the rival has lost the leader too, which is all that a pre-vote asks.
- **An election is given its measured time:** the quickest peer's round trip, and two of the latest writes at each end. A write under way counts by its age, so no election is given up while a vote is
  being synced. That replaced a rule that doubled the patience up to five writes. The random part is as long as the rest.
- **Pings go on through an election.** We had planned a period of grace for a new leader, which hears nothing for a round trip and would call itself deaf. The answers to its last pings fill that gap for nothing.
- **A vote names the end of the voter's log,** and the winner's first append begins there.
- **A new leader answers each signer's last poll again.**
- **A new leader inherits the table of recent writes** from the last 4 MiB of its log, back to any command but a step of time. We first had the signer hold back its claims until its store had the
  leader's first entry. That failed for a store which still followed the deposed leader.

## What else stood in the way

Each of these was found in a seed that missed the bound, and each cost about a round trip.

- **Gateways sent work to far signers during every election.** A far signer hears of the loss later, so it looked healthier. Its stall now counts with the round trip to it.
- **Stores left their own zone's sequencer.** A leader that is cut off from its followers knows of commits that they do not. A source without a leader is now given four round trips to match it, and none once an
  election has ended without it. A new source is given its distance for its first answer: 75 ms was less than the round trip.
- **Signers left their own zone's stores,** for the same commits. A pause of the log of up to 500 ms no longer makes a store staler.

The first change to the stores doubled the time of `a_store_catches_up_from_another_zone_over_a_narrow_line`, though it moved a timer by only a few milliseconds. The test had passed by luck: a store would leave a working
source for a nearer one that had never answered.

## Wrong guesses

- Our first trial moved the zones apart while the bank ran. That is a silence which the leader comes back from, so the time-out rose to 210 ms, as it should. The trial now starts at its distances.
- We thought that the tie-break left no split vote. But the news of a closed connection can overtake the leader's last entries, and each follower then finds its own log the longer. A follower that refuses a worse candidate now
  stands at once, so a split costs two round trips and not a time-out.

## A leader that signers cannot reach

[reach-1](bugs/reach-1-a-leader-that-no-signer-reaches.md) could be ended by moving the lead, or by going round.

| | Signers complain, and the leader hands over | A follower relays |
|---|---|---|
| One confused signer | Must be outvoted, so the leader must first ask the others, which may be idle | Harms only itself |
| Two signers of three are cut off | Either a third of the signers work, or the lead moves for a minority too | All work |
| Wait, by our count | About 6.5R + 100 ms | About 5R + 150 ms |
| Afterwards | As fast as before | The leader's own zone takes 3R, and others 2R as before |

We built only the second. A signer changes its way only when a relayed poll is answered while the straight ones are not, so a leader that is merely slow is not sent its claims twice.

## Results

In the simulator, 300 fresh seeds of the three trials kept the bound. The nearest came within 3% of it, at 100 ms, so there is no round trip to spare.

Of the ordinary seeds with `--spread`, 7 of `0..200` were stuck on the old code at 064efb35: 27, 31, 45, 96, 97, 140 and 198. Three more failed only because the observer expected a quick sync of a slow disk. Afterwards
one of `0..700` failed, 398, where the observer took the log of an unfinished recovery for committed. That is mended, but those conditions are not yet drawn without the flag.

On real processes, killing the leader cost one election in 8 tries of 8 at 60 ms, and again at 100. Then twelve processes ran behind a delaying proxy at 120 payments a second, with five tries of each of eight faults. The machine's load
average was 160 on 32 cores, and they had the lowest priority, so these figures neither show the bound nor refute it. A cell is the longest wait in ms: the median try, and the worst.

| Round trip | Bound | No fault | Leader killed | Paused | Cut off | Cut from signers | From sequencers | Tries over the bound |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 162 | 156, 262 | 201, 487 | 252, 379 | 234, 422 | 553, 848 | 557, 811 | 32 of 40 |
| 30 | 330 | 201, 301 | 410, 553 | 342, 668 | 565, 598 | 451, 639 | 578, 1,016 | 36 of 40 |
| 100 | 750 | 348, 455 | 918, 1,147 | 852, 1,106 | 786, 1,139 | 831, 1,004 | 999, 1,450 | 28 of 39 |

The faults of the leader's whole zone cost no more. The two partial cuts stand out at 2 ms, and one was [a bug](bugs/reach-2-an-earlier-fault-delays-the-detour.md). [The manual](../docs/sequencers.md#by-distance) has the figures from a quiet machine.
