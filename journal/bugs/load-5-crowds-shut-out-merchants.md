# load-5: crowds of new connections shut out merchants

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/one_client.py`, floods of connections held honest new ones for up to 774 ms, against a bound of 200. Under
`bench/crowd.py`, idle merchants were evicted and could not get back in 2 of 72 runs, which were short of open files.

On another machine `slow-headers` held payments for 0.7 to 1.8 s at p99, where the manual said 11 ms. We suspected the changes to eviction, but b30c74f does the same: 244 and 127 ms, and large swaps 1.1 to 1.3 s,
against 412 ms and 1.4 s in the same minutes.

## Long heads

**Cause.** The payments were not held on kept connections at all. Their generator connects during the flood, and from its address, so it stood at the door behind 9,000 others. Once in, it waited 40 ms. Each hostile
connection had 24 KB read at the door and 16 more at the front, and cost the thread about 230 µs in all. The first machine could do that as fast as the flood came, and this one cannot.

**What lost.** We first sent any request that was unfinished after 8 KiB to the back, whatever part of it that was. Payments then took 40 ms. But the backlog had only moved to where large swaps wait, and there it filled the
memory: 5 to 12 requests failed in each run, which we take for evictions.

**Fix.** A head that is unfinished after 8 KiB ends its step, and goes on in a line behind the back. It counts as stalled if memory is short. A proxy's connection is exempt.

| Beside `slow-headers`, p99 in ms | Payments | Large swaps |
|---|---|---|
| Before | 244, 1,851, 2,032 | 1,745, 3,555, 3,146 |
| After | 21, 27, 21 | 41, 51, 41 |

**Cost.** One more line. A client that does send such a head waits behind those without credit.

**Tests.** `long_heads_that_never_end_give_way`, in `crates/server/http/tests/serve/full_thread.rs`, and one in `account.rs`.

## Idle merchants

**Cause,** by reading. Idle connections went by their age over their credit, and from the largest network first. A crowd fills a thread in seconds, so a merchant that had been idle for a minute went before any phone's dead
connection, however often it had paid. So did any pool of more than about 80.

**Fix.** An idle connection that has paid more than once goes after all that have not. A network that holds a sixteenth of the memory in such connections gets no such favour, since a payment to oneself is free.

**Test.** `a_crowds_idle_connections_go_before_a_regulars`, in `crates/server/http/src/eviction.rs`.

With all these changes, `bench/crowd.py` met its targets in three runs of three, with one thread and phones that vanish: 105 to 106% were paid, and merchants' p99 was 43 to 48 ms. Open files were not short there.

## What is open

- The two merchants of `bench/crowd.py` may well be evicted still. Each of its 200 pays twice a second at random, so when the crowd has filled the thread a few have yet to pay twice. Nothing tells those from phones.
- A flood whose connections begin as an honest one does still holds new connections from its own address, for as long as the thread takes to read it. Beside `unfinished-messages` they waited up to 0.5 s and large swaps 1.4 s. Beside
  `pipelining` large swaps took 5 to 6 s, in five runs of six of the old and new builds, with other floods on the same machine. Alone they took 75 ms and 2.1 s. A large swap cannot be told from junk of its length before it has been read, so no order helps it. Other networks have turns of their own.

**Test.** `a_flood_of_connections_holds_a_newcomer_from_its_address_for_a_second_at_most`, in `crates/server/http/src/tasks.rs`, is expected to fail. It puts 9,000 connections at a thread's real door, counts those that go before a newcomer,
and prices them at the measured 230 µs. A newcomer from another network is its control. Only the benchmarks show the large swaps and the evicted merchants.

**No order at the door can mend that.** Taking the newest and the oldest in turn would pass the test, whose newcomer comes last, and hold one that came in the middle for twice as long. Nothing tells the 9,000 apart before
they are read, so whichever is served last waits 2 s, and may be the honest one. Only a cheaper first step or a refusal can help. We built neither.

**With [our own connections](../own-http.md)** a long head is parsed once, and each pipelined request takes a step of its own. In one run of each flood, on six cores without IFMA, large swaps' p99 was 138 ms beside `unfinished-messages`, against 893 before,
and 78 beside `pipelining`, against 38. Every flood of connections met its targets with both builds. We did not measure the 230 µs again, so the marked test stands.

**Measured again,** without IFMA, a gateway took 50 µs in all for each connection of `reconnections`, 93 for `slow-headers`, and 157 to 205 for `unfinished-messages`. Beside the last, payments' p99 was 205, 230 and 171 ms, and large swaps' 983, 692 and 465.
Commit f30bd4bc gave 26 and 39 in its one run, and we have not found whether that is chance, as the earlier spread suggests. The other floods of connections stayed under 100 ms. At the dearest price 9,000 connections still take
over a second, so the marked test stands.
