# load-1: a starved gateway collapses

**Found by** the project's own benchmarks.

**How it showed.** Under `bench/starve.py --part gateway`, with 1,500 HTTP/2 connections, gateways cleared 7 to 38% of their best, and
had not recovered when the run ended. Each has a fortieth of a core: a slice of about 3 ms, eight times a second.

**Causes.** There were three, and mending one alone showed little. That is why [an earlier try](../starved-parts.md#what-only-real-processes-showed) at the first was dropped.

1. **Windows.** An answer that waited for the gateway's next slice counted as the signer's latency. Windows shrank, the measured rate fell with them, and the thread
   spent its time on 503s while the signers were idle. The gateway now takes its own lateness out of that latency.
2. **Streams.** A request that had been read joined the end of the front line, behind every unread connection, and its response did so again. Streams now go first.
3. **The door.** A thread that was seconds behind still let in all 500 connections, with 16 requests each. While the front is 250 ms behind, the door now gets one step a round.

Each row is one run unless it gives more, on 8 cores of an AMD EPYC VM, four runs side by side, built without LTO. The best was 2,100 to 2,700 a second.
The first table is of rough versions, in which the door was shut whenever the front was not empty.

| Change | % of the best at 3 times | At 10 times | The steady load |
|---|--:|--:|---|
| None | 11 | 34 | Fails to the end |
| Streams | 9 | 35 | Fails |
| Windows | 28 | 33 | Fails |
| Both | 52 | 51 | Fails |
| Both, and the door | 70 | 64 | No failure |
| Only that a 503 takes all of a client's credit | 56 | 52 | Fails |
| That, with streams and windows | 87 | 69 | Fails |
| That, with all three | 83 | 68 | No failure |
| Streams, windows, and a 503 for all that is read while the front is 400 ms behind | 4 | 0 | Nothing clears for 20 s |
| The same with the credit | 39 | 33 | Fails |
| The same with the credit and the door | 54 | 54 | Fails |
| The same with the credit, without streams | 38 | 7 | Fails |

| Change | % of the best at 3 times | At 10 times |
|---|---|---|
| **The three, as kept** | 59, 80 | 69, 69 |
| And a 503 costs as much credit as a refusal | 55, 78, 75 | 66, 67, 69 |
| And a 503 takes all credit | 64, 81 | 78, 65 |
| The door gets one step whenever the front is not empty, with either rule for credit | 57, 80, 60 | 59, 70, 62 |
| The door is shut while the front is behind, with either | 84, 89 | 64, 70 |

The rules for credit are within the noise once the door holds, so they were not kept. Shutting the door does better, but paying clients could then keep all newcomers out.

Last we ran the old and the new code in turn, on 10 cores beside other benchmarks. The old code did far better there than before, so the gain is clear only at three times.

| | % of the best at 3 times | At 10 times | Seconds of 23 in which the steady load had a failure |
|---|---|---|---|
| Before | 56, 24, 31 | 60, 71, 89 | 17, 22, 20 |
| After | 82, 82, 65 | 76, 78, 51 | 3, 0, 5 |

The host held back the processors in the last run. Twelve floods of `bench/one_client.py` and `bench/crowd.py` were no worse beyond the noise of that run, and beside unread replies payments' p99 fell from 144 to 342 ms to 31 to 75.

**It is still open.** The targets of 90% and 2 s are missed. The steady load's p99 reaches 7 to 10 s, and is 1 to 3 s when the run ends.
Our first guess was that the thread should shed what it reads late, and that is the worst row above. A 503 must be read and written like a payment, so a thread that is
offered ten times its best cannot even refuse it all. What is left unread is some 4,000 requests on the connections that are in, which is 5 s of work.
Not tried: lowering a connection's limit on streams while the thread is behind, which would leave that backlog with the clients. Neither hyper 1.13 nor h2 0.4 can change it once a connection is open.

**Cost.** A thread that is 250 ms behind lets in about 200 connections a second at most. A gateway that often runs late bounds a leader's queue less tightly.

**Tests.** `a_gateway_that_seldom_runs_turns_nothing_away_from_idle_signers`, in `crates/roles/gateway/tests/gateway/slow_gateway.rs`, shed 10,948 of 20,000 before.
`a_thread_that_is_behind_finishes_what_it_has_read_and_lets_few_in`, in `crates/server/http/src/lines.rs`, pins the other two rules.

`a_starved_thread_holds_a_light_clients_payment_for_two_seconds_at_most`, in `crates/server/http/src/tasks.rs`, is expected to fail. It gives a thread's real lines that backlog, counts the requests that go before one payment, and prices
them at the measured rate. The front line is in order of arrival, so all 4,000 do. The lost rate needs real sockets, and only the benchmark shows it.

We weighed one request for each connection in turn, and did not build it. It would pass that test, but the benchmark's steady load fills a connection as the burst does, so it would wait as long. It would also bring back the second cause.

## With our own connections

The benchmark had given no result on rooms, because it guessed how long its generators need to prepare. It now waits for them. The bug was as before: 48 and 66% of the best, and a p99 of 7 s.

Responses now go before any reading. Each row is one run on a busy machine, but for the last two runs, on a quiet one without IFMA.

| While the front is 250 ms behind | % of the best at 3 times | At 10 times | The steady load's p99 |
|---|---|---|---|
| Those that are late move to a line with a fifth of the time | 71 | 61 | 10 s, and then it fails |
| The oldest connection goes first | 63 | 51 | 10 s, and then it fails |
| **The same, by the second in which they were opened** | 76, 77, 68 | 88, 73, 67 | 0.7 to 1.6 s, with no failure |

Counting each line's time showed why the first two lost. The steady load is half of the best, but takes nearly all of the thread: it brings one request to a step, on cold connections, and the best is measured with sixteen. Served strictly by age,
its own youngest connections got nothing. So we doubt that any order gives both 90% and a short wait here, and the belief that hyper was in the way was wrong.

**Still open.** The rate, and a p99 that stays near 1 s, against 0.3 before, while the crowd's backlog lasts. A client that connects with or after a crowd from its own network waits for all of it, and now longer, since older ones go first. The marked test shows that
wait, and `a_starved_thread_keeps_serving_a_client_that_was_there_before_a_crowd` the part that is mended.

## A room for the front line

We tried the rule that serves behind the gateway: the line stays in order of arrival, has room for 1.2 s of what it has lately served, and sets the rest aside. The kernel says how much each connection has unread, and young
ones with much go first. We hoped that waiting would gather the steady load's requests into cheap visits, and that a light client would keep its place. It passed the marked test, and **lost**. It is in [experiments/front-room](../../experiments/front-room/README.md).

| Each row is one run | Machine | % of the best at 3 times | At 10 times | The steady load's p99 |
|---|---|--:|--:|---|
| The room counts visits, and the excess goes to the back line | Busy | 74 | 84 | 10 s, and it fails to the end |
| The room counts bytes, and those aside get a ninth | Busy | 54 | 57 | The same |
| Those aside also come back oldest and lightest first | Busy | 58 | 70 | The same |
| | Busy | 52 | 30 | Fails to the end |
| | Quiet | 78 | 76 | Up to 3.6 s, with no failure |
| | Quiet | 74 | 69 | Not recorded |
| That, with room for 0.8 s | Busy | 89 | 81 | Up to 3.9 s, with failures in 5 seconds |
| **Ranked by age, as before** | Busy | 64 | 72 | Up to 8.9 s, with failures in 2 seconds |
| | Busy | 83 | 78 | Up to 2.0 s, with failures in 6 seconds |

Printing the line showed why. Nearly all of the steady load's 128 connections stood in it at all times, so they alone filled the room, and there was no time to give to the crowd. Any rule that may set one of them aside then
makes it time out, reconnect, and count as young. The first version also shared by wall time, and its test failed once on a busy machine for that.

By our estimate, merely refusing the 8,000 requests that wait in a gateway's sockets takes a second of its processor time. So it cannot both clear them every 2 s and keep 90% of its rate.
