# load-3: a lane's queue outgrows its two seconds

**Found by** the project's own benchmarks.

**How it showed.** Eight connections that flooded in turn made a lane 7 s deep. The benchmark's load was changed at the time, and the rule was not.

**Cause.** A newcomer is judged by the work that it would wait for, so each further connection was admitted up to its fair share on top of a full room.

**Fix.** One that joins a full queue displaces as much work from its end, and that gets the 503. Only what waits in the queue can be displaced, so no
signer is working on it. It is exchanged one for one, so a dip in the measured rate never empties a queue.

We first looked for a rule that needs no displacing. Each one that bounds the total also shrinks what an honest client may have waiting beside a flood, to a
twelfth of the room in the best that we found. That is 25 ms of work, which one slow commit exceeds.

**Cost.** A 503 for overload can now come up to two seconds after its request, which was parsed for nothing. A question about an unknown keyset can be
displaced too, and its reader needed a 503 of its own, or it would have waited for 55 s.

**Test.** `connections_that_flood_in_turn_share_one_room`, in `crates/roles/gateway/tests/gateway/admission.rs`. The longest wait was 4.4 s. It had required a 200
for all that was admitted. It now holds the displaced to the same bound, and checks that no signer saw them. A reader (a model) pointed out that it would
pass if nearly all were displaced, so it has a floor on what is served, and `a_light_client_is_never_displaced` shows who loses.

**The benchmark has not confirmed it.** Of six runs of `bench/starve.py --part link`, three gave no verdict, since the unstarved bank was too slow on that machine, and so did all six of `log-disk`.
The other three recovered within 2 s, and cleared 98, 89 and 92% of their best at three times the load, and 98, 98 and 93% at ten. An earlier machine gave 98 or 99. All signers share one slow link
there, so the loss may be the price of [letting a backlog go to any signer](load-2-a-pause-excuses-a-backlog.md).

The simulator cannot show that miss. In 30 trials of starved links with each of two builds, the lowest share was 92%.
Its links are one for each pair of nodes, so we also tried one that all gateways and signers share, as in the benchmark. Four seeds, three of them with a zone down, cleared 97 to 99%, and we did not keep that trial.

## A queue that no signer sees

At 50 Mbit/s the link was not the limit on a machine without IFMA, so the trial now has 30. **The bank then collapsed:** 70, 84 and 58% of its best at three times, 12, 39 and 1% at ten, and pauses of 7 s.

**Cause.** A signer offers room for what it could finish, and it is mostly idle. All of that room stood on the link, which held 2 MB. Pongs were then late, so gateways moved about 3,000 operations a second and repeated as many,
and the transport went from 9 connections to over 100. Each of those put the same work on the link again. Commit f30bd4bc does it too.

**Fix.** While a pong takes 75 ms more than twice the usual time, the gateway lowers its own limit for that signer by a tenth in each round of pings, and otherwise raises it as fast. That brings back a little of the steering by latency
that [rooms](../rooms.md) replaced, but on pings, which wait for no commit. Lateness is counted in pings sent since, so a starved gateway does not blame the link. If sending less does not help, the path has become longer, and the limit is lifted.

| Five runs, on a busy machine | % of the best | Recovery, s |
|---|---|---|
| 3 times | 96, 97, 100, 100, 100 | 1, 1, 1, 1, 2 |
| 10 times | 100, 96, **89**, 98, **77** | 1, 1, 2, 1, 1 |

**It is open** for those two runs. The worse lost its first two seconds. We guess that the burst put a whole room on the link before any pong was late, but did not trace it. A limit that also holds
while the link is calm would prevent that, and would slow a cold gateway.

**Test.** `a_full_link_clears_nine_tenths_of_its_rate` clears 738 of 2,000 without the fix. On its link of 100 payments a second, a payment that came 2 s after the overload was still shed, so the test says nothing of recovery.

**A lasting overload collapses it.** In one run of `bench/starve.py --part link --seconds 60` at aa4c359c, on a quiet machine, three times the limit cleared 98% for a minute. At ten times the rate fell after about 12 s, from 1,900 a second to nothing, with a pause of 8.5 s.
It cleared 43% in all, and had not recovered 8 s later. No earlier build was run for a minute.

## Links that raise each other's limits

**Cause.** We printed each link's usual round trip. A lone late pong set it, which was meant for an idle gateway whose signers have moved away. But a busy gateway gets such pongs too: from a signer that it is not using and seldom pings,
and after it has stalled. It then took the standing queue for the path, and allowed twice that. The other links on the same line found that sending less did not help, and raised theirs. In one trace the usual time
went from 0.2 ms to 61, 259 and 422 within 10 s, and round trips reached 600 ms. A signer that is silent for 500 ms is down, and its work is sent again over the same line.

**Fix.** Only a gateway that holds no operation takes a lone late pong for the path.

Each row is one run at 30 Mbit/s and ten times the limit, on a busy machine. A stall stops one gateway for 200 ms, and there were five.

| Build | Stalls | Overload, s | Cleared a second | The link's longest queue, KB |
|---|---|--:|--:|--:|
| Before | No | 40 | 1,932 | 232 |
| Before | Yes | 30 | 1,960 | 760 |
| After | Yes | 30 | 1,933 | 250 |
| After | Yes | 60 | 1,934, and 1,860 in the worst second | 240 |

So one stall starts the rise, and the fix stops it. **We did not see the stop itself again,** in four runs of the old rule. That it came from this rise is our inference: it began as 24,000 requests timed out and their
connections were dialled again, which would stall a gateway. The last run had the usual p99 from a second after the overload.

**Test.** `only_a_gateway_without_work_takes_a_lone_late_pong_for_a_longer_path`.

**Still open:** the two short runs above, and a gateway that is idle while others fill its line still takes their queue for the path.

**No sure test:** `bench/starve.py --part link` showed it in two runs of five.
