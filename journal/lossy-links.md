# Lossy links

## The problem

CUBIC takes each lost packet for congestion. At 2% loss and 60 ms a connection carries about 200 KB a second, and the log of 10,000 wallet-shaped payments a second is some fifteen times that.
The cure had to work for an unprivileged process on an ordinary host.

## The options

`bench/lossy.py` lost 2% each way on every link between zones, 60 ms apart, under 4,000 wallet-shaped payments a second. Bank, relay and load shared eight cores without IFMA, where the ceiling is about 6,000.

| | Cleared | 503s | Longest wait, s |
|---|---|---|---|
| 0.4.0, one connection with CUBIC | About 600 a second | Most | |
| 0.4.0 with BBR; one run of three reached its report | 99% | 0 | 0.9 |
| Strands with CUBIC | 100, 98, 101% | 0, 1,109, 11,672 | 1.1, 2.1, 3.3 |
| **The same, with the floor kept above the quickest commit** | 97, 102, 102% | 404, 0, 0 | 2.8, 1.7, 1.9 |
| **Strands with BBR**, which hardly widened | All | 0 | 0.7, 0.8, 0.6 |

**BBR is the best and the least code,** so a distant link asks for it. But it is a module that most distributions do not load, and only a privileged process can have it loaded. It cannot be the whole answer.

**QUIC was not measured.** It would bring its own congestion control, with no module. But every firewall between nodes would need UDP opened, relays and routes that forward TCP would stop working, and every ordinary link would pay for a
transport in user space. Strands met the bound on rate without any of that.

**Several connections** need nothing of the host. A link whose handshake took 10 ms ([since then](back-end.md), unless a probe shows it to be near), and that has been behind for a whole tick, asks for six times as many, up to 64. It stops once each carries under 40 KB a second, which is a narrow line and
not a lossy one. Raft wants its appends in order, so bytes travel in numbered pieces.

What the kernel has taken for one connection cannot move to another. With its usual buffer, seconds of the log would be stuck there when the loss began. So a distant link limits its unsent bytes, and asks the socket before it gives a strand a piece.

## What is left

A link waits for its slowest strand, and among 64 some packet is often lost twice. We take that for the waits of two seconds, and have not traced one. Asking for an overdue piece again, on another strand, should cut them.

Offered 10,000 a second, the bank with only CUBIC cleared about 55% of its ceiling, before the last change to the floor. Gateways then also send to far signers, and 700 connections were open. On a machine with IFMA that was busy with
other work, an early build cleared 86% of 10,000.

## Asking again

We [built that](../experiments/repeated-pieces): the receiver asks for any piece that has been overtaken for a round trip, and the sender repeats it on another strand. Each row is one run at 4,000 a second with CUBIC, on eight cores that the bank shared with
its load. All have [measured floors](timing-syncs.md). Waits are from the sixth second of the loss.

| | Longest wait, s | 503s |
|---|--:|--:|
| **As it is:** a piece takes the first free strand | 1.0 | 0 |
| Overdue pieces are repeated | 7.2 | 77,473 |
| Strands take turns, and nothing is repeated | 8.3 | 66,964 |
| Both | 0.9 | 0 |
| Both, after half a round trip | 0.8 | 0 |

With six cores to itself and 6,000 a second, "both" had longest waits of 0.54 and 0.42 s, and 902 503s in the first seconds of one run. We have no such run without it. At 12,000, which is about its ceiling, it cleared 63%, and 73% with BBR.

It was in the tree for under an hour. On a machine so busy that the relay fell behind, links widened to 859 connections and the bank stopped, in three runs of three. The build from before it cleared 69% in one run there.
We believe that the copies crowded the path, since nothing bounded them. A budget for copies is the next thing to try, but a gain of 0.1 s did not justify it.
