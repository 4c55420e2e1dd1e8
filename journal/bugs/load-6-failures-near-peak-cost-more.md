# load-6: near peak, a failure costs more than is promised

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/faults.py` at 50,000 payments a second, a deaf or paused leading zone held payments for 0.56 to 1.1 s. Syncs of 100 ms
gave a p99 of 1 s for a few seconds, against a target of 250 ms.

**Cause.** With slow syncs the gateways' windows must grow eightfold, and grow slowly near their limit. After a failure, the backlog drains only as
fast as the spare capacity allows. [The entry on failures at peak](../failures-at-peak.md) has what was tried.

**Fix, for slow syncs.** A window rose by the root of its headroom, which at 190 ms of 250 is 15% a round trip. That caution is for a queue that the last rise may have filled. If the last rise left the round trip
within 2% of what it was, and the window has not had to shrink for 5 s, the next now takes the whole headroom. An idle window is no larger than before, so a storm gets no further than it did, which is what sank the earlier tries.

At first we had no such 5 s. In `tallow-sim 0..420 --load` starved sequencers then cleared about 94% of their best, against 96, and eight trials missed a bound, against seven. Real starved signers cleared 97, 89 and 86% at
three times the load, where an earlier day gave 97 to 99. A noisy round trip is often flat by chance. We did not show that this was the cause, and did not time real signers again. But a lasting overload keeps a window shrinking, so it now gets the old rule.

**Cost.** None is known. But signers that are themselves near their limit get no help.

**Test.** `slow_syncs_near_peak_leave_p99_under_a_quarter_of_a_second`, in `crates/roles/gateway/tests/gateway/slow_commits.rs`. On that scripted gateway p99 in the third second fell from 377 ms to 191, with commits of 190.
We have not run `bench/faults.py` since, for want of a machine that clears 50,000 a second.

**The failovers are open.** The simulator shows them with sequencers that can clear about 1,400 payments a second. At 1,000 to 1,100, a paused or deaf leading zone held a payment for 0.6 to 0.7 s in 3 seeds of 12, though the bank
kept within 500 ms before and afterwards. At 950 it cost about 0.3 s. With signers as the limit it cost 0.35 s at most, even at nearly all that two of them can clear.

In the one trace that we read, which was at 950, the election took about a tenth of a second and the backlog most of a second to drain. Meanwhile the deaf zone's stores kept probing the new leader, and the others moved between sources.
The nearer a bank is to its limit, the longer any backlog lasts.

**One cause is mended.** A signer looked for another leader only once a verdict was late, which is twice the longest recent commit, or at its calm poll every 250 ms. Near peak commits take 100 to 200 ms, so the
calm poll came first. In one trace the election ended 140 ms after the fault, and the two signers sent their first claims about 80 and 280 ms after that. A signer now polls once work has waited 100 ms, however slow commits have been.

| Seeds `0..48` of that trial | Before | After |
|---|--:|--:|
| Misses | 13 | 6 |
| Waits over 500 ms, counting those where the load was too much to judge | 18 | 9 |
| The longest wait, ms | 907 | 992 |

It costs a poll of each sequencer four times a commit, while commits take over 100 ms. It was not timed on real processes. Its test is `a_new_leader_is_found_at_once_though_commits_were_slow`.

**What is left.** In the one trace that we read afterwards, both signers had found the new leader within about 50 ms. It then committed only every 100 to 150 ms, and went on sending to the paused sequencer. We did not
measure what that cost it. A bank that waits 300 ms without a fault has little room for an election and for a second judging of every claim in flight.

**With [elections that follow measurement](../elections-at-a-distance.md),** seeds `0..16` had three misses at 3af9e717: 5, 7 and 15, with waits of 0.53 to 0.65 s. In the two traces that we read, there was a leader 10 and 48 ms
after the first request for a pre-vote. Its first commits came 150 to 180 ms later, and then every 100 to 240 ms. So what is left is the leader's batches, and a time-out that its long turns have raised.

**Three more causes were traced,** and none explains it alone. Any change redraws the seeds, so counts this small cannot tell these apart.

| Cause | Tried | Misses |
|---|---|---|
| The new leader fed the lost zone's store, for 140 ms of one wait of 641. | A store that is silent for 100 ms is sent nothing more. **Kept.** | 6 of 16 before, and 9 of 48 after |
| One large append leaves the leader and its follower working in turns. | Appends of 4 KiB, which is 6 ms of this trial's sequencers. Not kept: on real ones today's limit is under a millisecond. | 1 of 16 |
| A crowded leader sends every store to its only follower, whose acknowledgements then wait behind the feed. | It keeps its stores while it has one follower. Not kept. | 9 of 48 |

The trial's sequencers are 1,500 times slower than real ones, so they are the bank's limit, and payments wait 100 to 350 ms before any fault.

**On real processes** at 80% of the ceiling, `bench/lead.py --peak` gave 190 to 220 ms for a paused leader, and 803 to 1,114 when its zone was cut off. That was not traced. Signers were the limit there, and shared
their cores with the zone that was cut off, so the cause may be another.

`near_peak_the_loss_of_the_leaders_zone_costs_half_a_second_at_most`, in `crates/checks/sim/tests/starved.rs`, tries up to 80 seeds, and is expected to fail.

## What it turned out to be

At about 9c25d59f that trial failed seeds 1, 8, 9, 14, 15, 20, 23, 27 and 44 of `0..48`.

**On real processes it was not the cut, but its end.** Second by second, the cut cost 181 to 199 ms, and the zone's return 432, 700 and 537. A gateway tells signers how long its pings take, and a far one gets more room at their threads.
It gave the longest recent ping, and those that the cut had held back took seconds. So it got 240 times the room, and every zone's payments waited behind its backlog. It now gives the latest.
Six returns then cost 185 to 213 ms. The new trial `return-near-peak` went from 284 to 522 ms in six seeds, to 238 to 341 in twelve. Its test passed before the fix too, as most seeds did.

In that run the cuts were 5 s apart, and the later ones cost 453, 457, 664, 301 and 177 ms. We believe that the bank was still full of the last backlog, and did not trace it.

**In the simulator** it was [work that carries no payment](../asking-less.md). The lost zone's store, which the table above calls mended, was still being fed. That fix had no test, and now has `a_silent_store_is_not_fed_along_with_one_that_speaks`.

**What is left.** At about 52a734a8, `tallow-sim 0..300 --load failed-zone-near-peak` missed in seeds 130, 220, 249 and 254, with 508 to 699 ms. In the worst, payments waited 347 ms before the fault.
At about d2bcafda those passed, and of `0..290` only 286 missed, with 526 ms. That is too seldom for a marked test, so it is deleted, and the trial is unchanged.

**For several machines.** Does a lost zone cost under 500 ms at 50,000 a second, and is p99 within 150 ms with regions 30 ms apart and one down? `bench/faults.py` asks the first. On one machine,
`bench/lead.py --peak --round-trip 30 --faults kill-zone` asks the second, and our one run of it was cut short.

**A sure test.** At 1,250 to 1,350 payments a second in place of 1,000 to 1,100, the same trial missed in 11 seeds of 24, by up to 182 ms. At 1,100 to 1,250 none of 16 did.
The marked test `the_loss_of_the_leaders_zone_holds_payments_for_half_a_second_at_any_load` runs it. No fix was tried.
