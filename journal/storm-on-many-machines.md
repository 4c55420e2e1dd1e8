# The storm on many machines

## The questions

[The storm](bugs/load-10-the-storm-has-stragglers.md) passes on one machine, whose loopback loses nothing. On many it took 52 to 70 s, and each host's time followed its packet loss.

| Question | Why one machine cannot tell |
|---|---|
| Is the generator or the bank later than in 0.6.0? | The difference showed only on hosts that lose packets. |
| Where are the packets lost, and what brings the loss on? | A shaper on one machine drops where we tell it to. |
| Can the bank clear 150,000 payments a second on 200,000 connections? | That takes 56 cores, and the generators need more. |

The smallest bank that can tell is the peak's, with a zone down and six hosts of generators.

## Whose share was it?

These are `fast` builds on 21 virtual machines with IFMA, on shared hosts, and each row is one run. Six hosts of 8 cores each ran two generators. A cell gives the seconds until a host's backlog cleared,
and the percent of its TCP segments that it sent again. Tunnels on the same host send segments too, so the share of the generator's own is about twice that. No answer was wrong in any run.

*Before* is 7c5b8034. *Open* is that bank without the window for an overload's backlog. The *first try* had 16 turns to dial, and the old checks of certificates.

| Bank | Generator | Threads | Six hosts, quickest first | 503s | Dials that timed out |
|---|---|--:|---|--:|--:|
| 0.6.0 | 0.6.0 | 2 | 27 (2), 27 (3), 27 (2), 27 (2), 27 (2), 29 (7) | 365,000 | 3,174 |
| Before | Before | 2 | 22 (2), 22 (1), 22 (1), 22 (6), 22 (6), 23 (7) | 0 | 0 |
| 0.6.0 | First try | 2 | 22 (1), 23 (1), 24 (1), 27 (1), 30 (3), 34 (7) | 297,000 | 2,378 |
| Before | First try | 2 | 22 (0), 22 (1), 22 (1), 22 (1), 22 (1), 27 (6) | 0 | 14 |
| Open | Before | 3 | 18 (3), 18 (3), 18 (3), 20 (6), 23 (5), 28 (9) | 0 | 7,742 |
| Open | New | 3 | 18 (2), 18 (2), 18 (2), 18 (3), 18 (2), 26 (5) | 0 | 1 |
| Open | New, but for its buffers | 3 | 19 on all six (2 to 3) | 0 | 0 |

**The generator's share was its first seconds.** A handshake took its thread 450 µs, and each thread made all 8,300 of them before it sent a payment. With two threads, the bank cleared 0, 0 and 11,000 payments in the first
three seconds. With three, a burst of 33,000 SYNs overflowed the host's queue, and the lost ones were repeated together each second, taking requests' packets with them.

**The bank's share was its last seconds.** When the clients' rush ended, gateways held 130,000 to 190,000 overdue payments. Their window let those through at 35,000 to 50,000 a second, beside
machines that were a third idle. That is why both generators took 22 s on that bank. [A small backlog now gets all the room](draining-a-backlog.md).

## What each change gained

| Change | Gain |
|---|---|
| No window for a small backlog | From 22 s to 18 or 19 on good hosts |
| Dials take turns with requests | 75,000, 99,000 and 112,000 cleared in the first three seconds with two threads. On the same bank, the backlog cleared no sooner, since the window then held more. With three threads, 1 dial timed out and not 7,742, and all connections were open after 6 s and not 12. |
| The backlog makes up for the generator's own stalls | Not measured alone |
| A silent gateway is asked before its connections move, and a first dial stays at home | Not measured alone. With all the generator's changes, hedges fell from about 4,200 to between 12 and 1,611. |
| A certificate's chain is checked once a second | One of a handshake's two ECDSA checks. Not measured alone. |
| Links keep no buffers | In the storm, 2% of the generator's time. [At the peak](#the-generators-waits-at-the-peak) it mattered more. |
| Three threads for each generator, on 8 cores | Even the old generator then cleared 97,000 in its second second, and not none. |

### The generator's waits at the peak

The peak over HTTP/2 has 114,000 links on each host, and takes them at random. Each kept a buffer, which was cold at every use and grew at its first large request. We take it that the page faults stalled the thread, and bunched its requests.
The same bank took two pairs of runs by turns, of 10 s each and with one keyset.

| Links | The median host's median wait, ms | Its send delay's p99, ms | Processor time for a payment, µs |
|---|---|---|---|
| Keep buffers | 61, 65 | 4.5, 5.1 | 258, 276 |
| Keep none | 50, 50 | 1.0, 1.2 | 250, 259 |

On one machine the same change had gained 3%, 6% and lost 4% of the generator's time, and we nearly dropped it. The rest of its profile is flat: HTTP/2 takes about a third, reading answers a sixth, and the kernel an eighth.

## Lossy hosts

One host lost 10% of what it sent, and another was held to 300 Mbit/s, where the storm needs 500. Each bank had its own generator, with three threads.

| Bank | Generator | Four good hosts, s | The lossy one | The narrow one | Dials that timed out |
|---|---|---|--:|--:|--:|
| 0.6.0 | 0.6.0 | 26 to 31 | 30 | 44 | 12,278 |
| Before | Before | 17 to 27 | 20 | 42 | 26,374 |
| Open | New, but for its buffers | 19.5 | 24 | 42 | 5,179 |

The narrow host's link was full for 32 s, at 15,000 payments a second. Its last 9 s are requests that wait out TCP's doubled pauses, or their time-out.

**What looked like loss was mostly a queue.** On a slow host, up to four in five repeated segments were reported back as duplicates. Its tunnel passes 40,000 to 60,000 packets a second each way, and the storm needs 60,000: a request, a reply, and an
acknowledgement of each. So 33,000 requests pile up in it, take longer than TCP's least time-out of 200 ms, and are sent twice, as are their replies. One host then had two of its cores stolen for several runs:

| Bank and generator | Connections from that host | Its cores stolen | Its backlog cleared, s | Segments sent again |
|---|--:|--:|--:|--:|
| New | 33,000 | 2.7 | 42 | 11% |
| 0.6.0 | 33,000 | 1.4 | 41 | 10% |
| New | 33,000 | 2.1 | 40 | 10% |
| New | 6,000 | 2.2 | 19 | 1% |

A generator that stopped dialling when its path is slow would therefore pass on such a host. We did not build it. It would also spare a bank whose own links are full, and phones do not agree among themselves to wait.
Real phones do not share one link either, so the remedy is to spread them over more hosts.

## Wrong guesses

- **That accepting was slow.** With six hosts of clients, no gateway's queue of connections overflowed on the machines that we looked at. In the busiest 2.5 s of handshakes, the accepting thread took 1% of a machine and the gateways 26%, of which 2% was new pages.
  The largest part of a handshake is X25519. We changed nothing there.
- **That a gateway could save packets.** Delaying the acknowledgement of a hello saves one packet of a new connection's nine. Tried together with CUBIC in place of BBR, it gave 19.0 s against 18.8. Linux delays an
  acknowledgement by 40 ms at most on such a path, and a socket can lower its least time-out but not raise it.
- **That clients' time-outs fed the storm.** On good hosts almost none timed out after the heal, although the slowest 1% waited for 6 to 10 s.
- **That a shaper on one machine would show the collapse.** It tells the sender's TCP of each drop, and its queue was short. It showed only the bursts of SYNs.
- **That fewer turns to dial were better.** With 16, a third as many segments were sent again, but the crowd took 5 s to dial, which is a milder storm. With 64, over nine in ten dial in the first second.

## Twelve hosts of clients

That leaves one question: does the bank meet its target when no host's own path is full? It needs the same bank, and twice as many hosts for the same clients.

These are 27 other machines, and the clients' have 6 cores each. Banks of 4d2c5ab9 and 0.6.0 took turns under the new generator. No answer was wrong, and no host of clients in the table sent 3% of its segments again.

| Bank | `net.core.somaxconn` | The last host's backlog cleared, s | The median host's | Dials that were reset | 503s |
|---|--:|---|---|---|---|
| New | 4,096 | 26.8, 25.1, 26.4 | 24.8, 23.3, 25.4 | 13,000 to 17,000 | 0 |
| 0.6.0 | 4,096 | 32.4, 32.6, 36.4 | 30.7, 29.8, 34.5 | 11,000 to 16,000 | 0.7 to 1.2 million |
| New | 65,535 | 23.3, 22.5 | 20.7, 21.5 | 0 | 0 |

In one more pair, with the long queue, one host lost 10% of what it sent and another was held to 150 Mbit/s. They took 27.6 and 40.5 s with the new bank, and 33.0 and 42.8 with 0.6.0. The other ten took 22 to 26 s, and 27 to 31.

**The bank misses 20 s here, and its own machines' packets are the limit.** The clients' hosts now lost next to nothing, so the whole crowd reached the bank. Each large signing machine then dropped 40,000 to 100,000 packets
at its tunnel, which passed about 65,000 a second. Its queue of half-open connections overflowed too, so it sent SYN cookies, and thousands of those connections were reset. A longer queue removed those resets and 3 s.
We raised `net.ipv4.tcp_max_syn_backlog` with it.

## What stands in the way

- **The first six seconds clear 90,000 payments a second, and not 143,000.** That is 3.4 s of the backlog. The machines have about one idle core in eight then, and handshakes take gateways' time and the tunnels' packets.
- **After that the bank clears 143,000 a second,** which alone would take 16 s. So the bulk ends at 19 to 21 s, and there is no slack.
- **The last payments have lost packets,** and end 1 to 4 s after the bulk, or 7 s with the short queue.
- **A host whose own path is full takes about 40 s with either release.**

All of this took about 130 core-hours.
