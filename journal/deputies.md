# Deputies: one round trip between regions

## The problem

With regions 30 ms apart, `bench/lead.py` gave a median of 39 ms in the leader's region and 75 in the other two. A far claim went to the leader, on to a follower, back, and out again.
A far status did the same, and first waited for the barrier before it. The floor is one round trip, since two regions must hold a spend before anyone hears of it.

## The options

| Design | Round trips from afar | Why not |
|---|--:|---|
| Gateways send work to the leader's signers | 2 | It only moves the trip. |
| A log for each region | 1, or 2 across logs | Keys are hashes, so nearly every payment would [span logs](one-log.md). |
| Signers send claims to all three, which vote at once | 1, if all three agree | It needs the farthest region, and fails whenever one is down. |
| **The signer's own follower answers** | 1 | Chosen. [A model](../experiments/one-round-trip) checked its rule first. |

## The design

Three parts are independent, and each is safe alone.

1. **A follower commits by itself** what it has synced and the leader says it has synced. Its stores follow, so they too are half a round trip ahead of the leader's.
2. **The leader tells it which tags an entry holds.** When the entry with that hash commits, it sends the signer an ordinary verdict. The signer takes whichever verdict comes first.
3. **It answers a barrier** by asking the leader where the log ends. The question shows that it was in the term after the barrier arrived, and the answer that the leader was. That is a quorum.

We first meant the leader to tell the signer of the entry, and the signer to watch its follower's commits. That needs a subscription, and a second way for a claim to end. Passing the verdict through the follower left the signer's rules as they were.

The model left four things out.

| Case | Rule |
|---|---|
| An entry of an earlier term | The leader says nothing until an entry of its own has committed, so there is none. |
| A change of voters | It says nothing while one is in the log and not applied, or unless the two are a quorum of every set of voters. |
| The hold of `at_risk` | It reports no sync past the hold. The hold rises only over what a majority has acknowledged, so such a bank gains nothing. |
| A leader that restarts on an old disk | The follower forgets its word when it fences that incarnation, as the leader forgets a follower's acknowledgements. |

## What else had to change

- The leader took a read past its own commit for a sign that it was deposed. A deputy's stores are there all the time, so the limit is now what it has offered.
- A signer takes a claim for lost when a later barrier is answered. A deputy's answer can overtake the leader's verdicts, so only the leader's counts for that.
- A signer had one barrier in flight, which cost a status half a round trip on average. A task that misses one now gets the next after an eighth of a commit's time.
- The treasury's feeds are read from the leader at a barrier's position, which it may not have reached. The signer asks again after 10 ms, not 200.

Under 5 ms no deputy is named. It would save little, and costs two more messages for each batch.

## Results

`bench/lead.py` on a quiet machine, at 450 wallet-shaped payments a second. The two builds ran an hour apart, and not in turns. Before is four banks in two runs, and after is three runs. A third run before is left out, since its host was starved.

| Median, ms | 30 ms apart: before | After | 100 ms apart: before | After |
|---|--:|--:|--:|--:|
| A payment in the leader's region | 39 to 40 | 39 | 114 to 115 | 113 to 114 |
| In another | 74 to 76 | 38 to 40 | 215 to 216 | 113 to 114 |
| A status, over a run in which the lead moves | 43 to 82 | 36 to 38 | 209 to 270 | 112 to 113 |

A failover gains less than the round trip that we expected. At 100 ms a paused leader cost 729 to 754 ms and now costs 684 to 688, and a cut one 733 to 762 against 725 to 729.

## Wrong turns

- We first took the distance from the polls since the last election. A new leader with a backlog then looked far, and got a deputy's messages on top. The distance is now the quickest answer in ten minutes, leader or not.
- Seed `5 --disaster hot-backups`, on a branch at eff88b91, failed in the observer. It took the stamp of a recovery's lot, which repeats a mark that the store names, for a deputy's commit.

With three banks on one quiet machine, one failover of 63 was over 150 ms and six round trips, by 8 ms. With nine banks, which kept it 85% busy, [40 of 324 were](../docs/sequencers.md#by-distance), by up to 39 ms. The time-out of 90 ms is most of the 150,
and a shorter one [deposes healthy leaders](failures-at-peak.md#what-stops-it), so the promise is now 200.
