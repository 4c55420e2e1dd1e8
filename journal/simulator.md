# The simulator: what it checks, and what it found

## The problem

The model shows that the protocol's rules are enough. It says nothing of the code, nor of all that it leaves out: Raft,
files, trimming, copies, membership and clocks. Runs of real processes cover those, but manage a few faults a minute and
cannot be replayed. We wanted a hundred thousand different histories, and any failure as one number.

## Choices

These were weighed by reasoning, not built side by side.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Cryptography | The real thing | A fake curve | It is over half of a seed's CPU time (by `perf`). But a fake needs a switch in the signer, and could not show that two back ends give a retry the same bytes. |
| How to know the true log | Rebuild it from the leaders' appends on the wire | An accessor on the sequencer; an extra store that follows it | No code in the product, no extra traffic, and it sees what a node *told* others, which is what matters. |
| How clients know what is right | They do not. They send anything, and one judge looks for an order that explains every answer. | An expected outcome for each request | With lost replies and rivals, most requests have several right outcomes. A new kind of client needs no new check. |
| The mix of faults | Drawn for each seed, with about half left out | Everything in every run | A run in which the leader dies every second never fills a table or finishes a range move. |
| When a fault strikes | Half of them within 20 ms of a claim | At random times | A commit takes milliseconds, and there are about a dozen a second. |
| Jobs | Each takes effect at one instant between its start and its end | Threads under a controlled scheduler | Simple, and a crash inside a job is still reached by failing its Nth write. Races inside two jobs are not covered. |
| Breaking rules | Text edits to a scratch copy | Switches in the product | Nothing in the product exists for a test. The price is that edits go stale; five did in the first quarter of an hour, so the script checks them all before it builds. |

The checks from inside matter more than we expected. A wrong "absent" harms a client only if a rival for that very coin
arrives at that very store. Checking every look-up against the log turns a coincidence into a certainty: a store that
answers for slots that it lacks is caught within a few seeds.

## Bugs that it found in the bank

Each role came with fault tests of its own, and the simulator found no broken promise. It found these.

| Bug | How it showed | Fix |
|---|---|---|
| **One fast clock could move log time.** The leader took a peer's clock to be its last reading plus the time since, by the leader's own steady clock. If that ran fast, both peers seemed to agree with it, by up to two seconds. | 6 of the first 100 seeds: a committed time ahead of every healthy clock | Readings are not extrapolated. That made log time up to 250 ms late and failed a test, so each sequencer now also greets its peers when its second turns. |
| **A deposed leader reported stolen keys.** It had not seen its successor issue a coin. A signer that still followed it sent the spend of that coin, and it saw an overdraft: the alarm for forged coins, and a 503 for an honest client. | 1 of the first 100 seeds with a check that honest clients raise no alarm. About 3,000 earlier seeds had passed without that check, since a 503 is never wrong. | An alarm waits until a quorum has confirmed the leader, as a read barrier does. |
| **A healthy majority stood still.** A new rule let peers dispute a sequencer that resumed from a marker of another lineage than the one they knew. A peer that had missed a rejoin disputed the *newer* lineage, and with a zone down nothing could settle it. | 5 of 66,000 seeds, all `Stuck` in the majority phase. The first came about ten minutes after the rule was written. | A peer disputes only a life that is no further along than the lineage that it knows. |
| **A gateway lost the bank for good.** It learned of new signers only from old ones. Cut off while all three were replaced, it stayed down until restarted. | 1 of 66,000 seeds | While it has no signer, a gateway asks the sequencers for the members. |
| **Nobody could vouch for a new sequencer.** An operator's command took its list of members from the first leader that answered. A deposed one had missed a replacement, so the command forgot the very sequencer that the bank was waiting for. | 1 of 41,000 seeds | A command keeps asking any sequencer that it was given and that is newer than the leader's list. |
| **No leader, for ever, with every node up.** In the middle of a replacement, only the newcomer held the entry that made it a voter, and the others lost power. Its log was the furthest, so it was their floor, and they would elect nobody short of it. But the entry was not committed, so it could not stand. | 2 of the first full run of 100,000 seeds, both in the last 7,000. The prototype's simulation of the rejoin rules had fixed membership, and said that this part was untested. | A node that does not vote reports only what it knows to be committed. That is safe: it learns that it votes before it can hold any entry that commits without two of the old voters. Our first scripted test of it passed without the fix, because the voters rejoined before they had heard from the newcomer. |
| **An audit could take many seconds to begin.** It proposed its entry once a second, and with short epochs the view changed once a second, just before, so each proposal was stale. | No seed failed. We cut the patience from 60 s to 7 s in a scratch build to look for slow recoveries: 14 of 2,800 seeds failed, all in the last audit. We guessed that it was waiting for a flipped bit to be repaired; the one that we traced had none to wait for. | A stale proposal is repeated at once. |

The four that took tens of thousands of seeds each need a node to miss a change, and a second event soon after. Nobody had
written those schedules by hand.

It also brought two limits to light, which we kept.

- **A tombstone names no epoch.** A status query that names an archived keyset says "spent" if the same secret was spent in
  any archived keyset (2 of the first 100 seeds). The storage engine chose this on purpose: it errs only towards "spent",
  for a coin that can no longer be spent, and an epoch number would cost a byte or so on each of 8. The check now allows
  exactly that.
- **A stateless node needs one live name.** A node that restarts after all three of the sequencers in its bundle have been
  replaced never finds the bank (6 of the first 3,700 seeds, counting gateways, which then relied on signers). The operator's
  procedure already ends with copying the new bundles out; the simulated operator had skipped that step, and now takes it.

The second full run of 100,000 seeds passed. A bug that shows once in 50,000 seeds can still slip through that, so the run is
worth repeating after any change to the sequencer. We had aimed at 0.3 CPU-seconds a seed and got 0.34; the curve arithmetic,
much of it deriving each epoch's keys at each start of a signer, is the largest part.

## Mistakes in the simulator itself

| Failure | Cause |
|---|---|
| "A ticket gets one response" | A client hung up in the turn in which its response was queued. The real server allows for that, and the simulated one did not. |
| "A melt was never paid out", 12 seeds in 100 | The last read of the feed was started only by an answer, and sometimes the last event was a timeout. |
| "A voter went back a term", 1 seed in 40,000 | The Raft library rebuffs an old leader with an acknowledgement of position zero in the later term. That promises nothing, but the check counted it. |
| "Stopped without cause", 3 seeds in 40,000 | A second disk fault reset the record of the first, before the process had seen the error. |

## Breaking rules on purpose

A simulator that finds almost nothing may just be blind, so we broke 49 rules, one at a time. `crates/checks/sim/mutants/README.md` has the
table. Three were missed at first, and each miss made the simulator better.

| Rule | At first | What was missing | Then |
|---|---|---|---|
| A rejoining voter takes the highest term | Not caught in 300 seeds | A fault that makes a follower forget an election and then meet the old leader, and a check that no voter goes back a term | 9 seeds |
| A note under a replaced treasury key is checked again | Not caught in 600 | Harm needs a refusal and a commit of the same note in one race. The judge now dates each committed note against its key. | 5 seeds |
| A query uses only a barrier sent after it arrived | Not caught in 300, nor in 600 once reads were held to every commit instead of every commit that a client had seen | Clients that poll a payment while it is under way | 1,242 seeds |

These counts are single draws, and move with every change to the code: a few commits later the first was 94, and later still the
last was 110.

The last rule shows the limits of random search. It needs two queries at one signer, a commit between them, a slow
barrier and a store that is behind. The model's exhaustive search finds it at once. The two tools complement each other.

Four of the model's rules have no edit. `OneTerm`, `OwnTermFirst` and `CheckBeforeAppend` are the shape of the leader's code
and not a line of it. `WaitTimesOut` is covered by several timeouts, so that we expect removing one only to cost time, and did
not try.

## Rules that seeds do not reach

Three broken rules had survived every seed, and three mechanisms had no mutant. A rule that nothing can break may be one to delete, so we
looked for the schedule that needs each.

| Rule | Why seeds missed it | Now |
|---|---|---|
| A rejoining voter keeps to its floor | Marks do the same job as soon as any node speaks of the commit. The floor counts only while every node that knows is dead or silent, and the one log that holds the entry does not know that it committed. | A scripted test of three sequencers |
| It adopts the highest term | A deposed leader steps down at the first mark of the new term. So the new leader must have committed nothing yet, and its voter must lose its disk in that moment. | The same. Without the rule, the deposed leader commits a spend. |
| A store that has strayed sets its records aside | Not established. The mutant and the store's rule for skipping entries have both changed since. | Caught in 10 seeds |
| A generation overrules only what it met | It had no mutant. | Caught in 17 seeds |
| The treasury's mark | The simulated core system keeps none, since the commands do that. | A test on real processes |
| Convoys | They had no mutant. A broken one only delays a payment by milliseconds, until the signer's next turn. | A test of the signer's queue |

One half of the second rule is still caught by nothing: the voter also counts its vote in that term as spent. We believe that fencing and the
floor cover it, since a leader that counted the old vote steps down, and its first entry raises the floor. We kept it. It is one line, it is
Raft's own rule, and that argument is not a proof.
