# load-10: the retry storm has stragglers

**Found by** two runs of `bench/storm.py` on 28 machines, which took 28.6 and 53.7 s against a target of 20. No answer was wrong. **It is much shorter, and still open:** [the last runs](../storm-on-many-machines.md#twelve-hosts-of-clients) took 23 to 27 s, against 32 to 36 for 0.6.0.

## Against 0.6.0, on the same hosts

These were one run each on 22 machines, before the fixes. One generator's host lost far more packets than the other five.

| | Five generators, s | The lossy host, s | 503s | Requests that timed out | New connections |
|---|--:|--:|--:|--:|--:|
| 0.6.0 | 33 to 37 | 51 | 941,000 | 21,000 | 234,000 |
| 0.7.0, before the fixes | 32 to 33 | 84 | 10 | 172,000 | 442,000 |

0.7.0 cleared the bulk sooner, in 23 s against 29. From then on it cleared only the new payments and those that had just timed out, beside idle signers.

## The gateway did not finish its backlog

**Cause.** When a storm's last payments are sent, most connections hold an [overdue](../holding-not-refusing.md) one. Overdue work went only while operations took at most 1.25 times their usual time, or 20 ms.
The usual time is learnt before the overload. It follows the quickest ticks, and on a busy gateway it seldom rises, since a request that has just arrived counts as a backlog. So on noisy hosts the window
stayed shut, and the overdue got a thirty-second of the lane. Each waited for its client's time-out of 10 s, and was served when it came again as new. Those time-outs also passed for clients that leave, which shuts the window further.

**Fix.** A backlog of at most 2.5 s of work may always bring the lane up to three quarters of the rate that it had in the overload. Work that clients give up counts towards that, and so does what the window lets through.
A rate says that the bank has room whatever its hosts do to delay.

The model below is the gateway's test, with clients that time out. Its backlog takes 10 s at best, and answers take 10 ms before the storm and 25 in it. [A patch](../../experiments/queues/README.md#the-end-of-a-backlog) has the first rules that lost.

| Rule | The model, s | In the simulator |
|---|--:|---|
| The window alone | 19.8 | Passes |
| Learn the usual time anew while the window stays shut | 13.2 to 13.7 | Seed 4 of `rude-clients` recovers late: 174 ms against 73. We take it that lanes and gateways learn each other's queues. |
| Any backlog may go up to 80% of the rate | 11.5 to 11.8, at 85 and 75% | Four of five starved seeds recover late, with p99s of 82 to 638 ms. |
| 75%, less what is given up | Not run | Seed 21 recovers late. One gateway had taken most of a starved leader, and took that for its own rate. |
| **That, for a short backlog only** | Not run; its last payments take 2.4 s | `0..56 --load` and 30 more starved seeds pass. |

**Cost.** New payments can be slower for the last seconds of a backlog. A long backlog on noisy hosts still drains slowly until it is short, and so does one that an outage left, whose gateway has measured no rate.

**Test.** `a_storms_last_payments_clear_before_their_clients_time_out_although_the_bank_is_slower_than_before`. Without the fix, a payment gets a 503 after 30 s.

## The generator closed its own good connections

**Cause.** One dial that timed out marked its gateway as down, although hundreds of connections to it were clearing payments. The generator then hedged that gateway's requests, and dialled elsewhere. It closed each such connection as soon as the
gateway answered again, and dialled once more over the same lossy path. With those moves turned off, one run opened 6,168 connections in place of 9,860.

**Fix.** A failed dial counts against a gateway only if that has cleared nothing since the dial began. Payments are offered, timed and checked as before.

**Test.** `a_dial_that_times_out_counts_only_against_a_gateway_that_has_cleared_nothing_meanwhile`.

## Scaled storms on one machine

Four gateways and two signers shared one core, and the generator's packets passed a relay that lost some. Old and new `fast` builds ran side by side, and changed cores between runs. Builds and tests filled the machine, so only
a pair can be compared. Each new run had both fixes. The first case had no dial that timed out, so it shows the gateway's fix alone.

| Case | | Before | After |
|---|---|---|---|
| 900 payments a second on 3,600 connections, 2% loss, and machines frozen for 15% of the time | Backlog cleared, s | 34.4, 29.9, 24.4 | 30.8, 24.2, 21.0 |
| | Of that, after the bulk was sent | 7, 10, 6 | 5, 5, 3 |
| 700 a second on 6,000 connections, 13% loss each way, and at most 10,000 packets a second | Backlog cleared, s | 40.0, 41.8, 42.8 | 28.3, 28.0, 29.3 |
| | New connections | 12,629, 15,575, 13,064 | 6,164, 6,759, 7,201 |
| | Requests that timed out | 2,570, 5,067, 4,401 | 215, 337, 192 |

## After the fixes, on many machines

These are release builds of b3388f6f and f9ea6dea, each with its own generator, by turns on 22 new hosts with IFMA. No answer was wrong, and the runs took 36 core-hours.
Each cell gives one generator's host: the seconds until its backlog cleared, and the percent of its TCP segments that it sent again.

| Run | Six hosts, quickest first | 503s | Dials that timed out | Requests that timed out |
|---|---|--:|--:|--:|
| 0.7.0 | 18 (3), 19 (2), 23 (4), 32 (9), 37 (8), **66** (19) | 0 | 61,000 | 61,000 |
| 0.6.0 | 23 (4), 25 (4), 27 (4), 35 (9), 37 (9), **47** (11) | 136,000 | 15,000 | 15,000 |
| 0.7.0 | 28 (9), 29 (8), 29 (9), 29 (6), 35 (11), **70** (23) | 0 | 80,000 | 59,000 |
| 0.6.0 | 27 (4), 28 (5), 29 (6), 31 (7), 35 (7), **57** (14) | 404,000 | 15,000 | 36,000 |
| 0.7.0 | 21 (5), 27 (8), 28 (9), 43 (11), 51 (17), **52** (17) | 0 | 123,000 | 68,000 |
| 0.6.0 | 26 (5), 32 (8), 32 (8), 36 (8), 36 (9), **54** (11) | 289,000 | 20,000 | 31,000 |

The fixes hold where the network does: two hosts met the 20 s. **But on a host that loses many packets, 0.7.0 is still the slower.** It has four to six times the dials that time out, and its worst host sends more again.
So its generator probably dials harder into a path that is already full. We did not run one generator against both banks, which would tell the generator's share from the bank's.

## One generator against both banks

[Those runs](../storm-on-many-machines.md) found a share on each side, and both are fixed. The gateway's first fix above had by then been replaced by [a window whose base is measured again](../draining-a-backlog.md).

| Cause | Fix | Test |
|---|---|---|
| That window held the last 130,000 payments back from an idle bank. | A small backlog gets all the room. | See [draining a backlog](../draining-a-backlog.md). |
| A generator's thread made all its handshakes before any payment. | Dials take turns with requests. | `dials_begin_a_few_at_a_time_whether_or_not_any_ends` |
| The backlog lost its turns whenever that thread was late. | They lapse only while no link is free. | `a_storms_backlog_makes_up_for_the_generators_own_pause_and_not_for_the_banks` |
| A brief silence sent connections to another gateway, and back. | The gateway is asked first, and a first dial stays with it. | `a_connection_leaves_its_gateway_for_a_failed_dial_or_a_long_silence_and_not_for_a_brief_one`, for the dial only |

## What is open

Handshakes fill the gateways' network for the first six seconds, and a host of clients whose own path is full takes about 40 s. [The journal](../storm-on-many-machines.md#what-stands-in-the-way) has the measurements.

**No sure test** of the target, since it needs many machines.
