# What HTTP costs

## The problem

The whole bank may spend about 80 µs of CPU on a one-coin payment, of which cryptography takes about 30. After an outage,
200,000 wallets also connect at once. We wanted to know whether hyper and serde fit in that, before writing anything by hand.

## Method

`experiments/gateway` runs one gateway thread on a core of its own, with a signer that answers at once, under closed-loop
clients on loopback: 256 HTTP/1.1 connections, or 4 HTTP/2 connections of 64 streams. The figures are that thread's CPU,
including the kernel's work to deliver its packets and the TLS link to the signer. The machine was a shared Intel Xeon VM.

## A payment

µs a request, user + system, in two alternating runs of 3 s:

| | First version | With writes gathered |
|---|--:|--:|
| HTTP/1.1, one coin | 5.1 + 4.5, 5.1 + 5.5 | 5.3 + 4.8, 4.9 + 5.0 |
| HTTP/1.1, five coins | 9.0 + 5.5, 9.6 + 5.6 | 9.1 + 5.4, 8.9 + 5.7 |
| HTTP/2, one coin | 6.3 + 3.2, 6.5 + 3.2 | 6.4 + 0.6, 6.2 + 0.9 |
| HTTP/2, five coins | 10.4 + 3.6, 10.5 + 3.7 | 10.2 + 1.7, 10.3 + 1.6 |

We had assumed that HTTP/2 batches its writes. Its system time said otherwise, and the library's source showed why: it flushes
after each body longer than 256 bytes, and our shortest reply is over 300. A wrapper now ignores those flushes and writes once
when the connection's task has no more to say. A thread went from 103,000 to 142,000 one-coin payments a second.

Where a one-coin payment on HTTP/1.1 goes, by `perf`:

| Part | Share |
|---|--:|
| Kernel: one read and one write | 50% |
| hyper and `http` | 11% |
| JSON and hex, in and out | 10% |
| tokio | 7% |
| Allocator, copies and buffers | 10% |
| Admission, dispatch and sharing | 4% |
| Borsh and TLS to the signer | 3% |
| The rest | 5% |

We had expected JSON to lead, and planned a parser and a renderer of our own. Reading into shapes that borrow from the body
leaves both together at 1 µs, so they stayed with serde. An HTTP/1.1 server of our own could save at most 2 µs, which is not worth
owning a parser that faces the internet. What is left is the kernel's, and a proxy that speaks HTTP/2 removes most of that.

## Cold memory

In a whole bank a gateway costs twice those figures. With thousands of connections, and other processes taking turns on its core, nearly every
line that a request touches has left the cache while it waited. The profile is flat: over HTTP/1.1 the kernel has 56%, and the largest
function of ours is the allocator's, at the load of its free list.

Runs of one build differed by 15% on our host, which hid every change below. So each pair or trio of builds ran **at the same time on one
core**, with 2,000 requests in flight each. That repeats to about 3%, and makes every figure larger. They are µs a one-coin payment, in three runs.

| Change | Without | With | |
|---|---|---|---|
| HTTP/1.1: drop hyper's state while a request waits, write the response ourselves, and pass it to its task with no channel | 23.0, 21.8, 21.2 | 20.6, 20.0, 19.9 | Kept. Our own part fell from 9.7 to 7.4. |
| HTTP/2: keep only the method, path and body in a stream's future, and make a timer only for a late body | 14.6, 16.5, 13.9 | 13.4, 16.0, 12.7 | Kept. With 512 in flight it gains 2%, and on HTTP/1.1 nothing. |
| HTTP/2: step a new stream at once, while its bytes are warm | 13.4, 16.0, 12.7 | 13.4, 15.2, 12.6 | Dropped |
| The C library's allocator, which reuses the block that was freed last | 19.4, 19.9, 17.5 | 21.3, 22.2, 19.1 | Dropped |
| jemalloc, which does too | 19.4, 19.9, 17.5 | 19.5, 19.6, 17.5 | Dropped |

We expected the allocators to help, since mimalloc hands a freed block out again only after the rest of its page. But a block that was freed last is
cold too, when it was made before the wait.

Only a plain POST is answered without hyper: HTTP/1.1, with no `Expect`, and no `Connection` but `keep-alive`. hyper still parses every byte, and a
test compares the two responses. [A second parser](../experiments/plain-swap/README.md) would save about 2 µs more. The kernel's 12 µs, for one read and
one write on a cold socket, are now three fifths of the cost, and io_uring took less than 1 µs off them in a prototype.

## A handshake

18,000 TLS connections arrive at once at one thread, and each makes one payment, while 256 others keep the thread saturated.

| Version | New connections a second | Established payments a second |
|---|--:|--:|
| One handshake for each round of tasks, with P-384 | 580 | 47,000 |
| Half of the thread's time, with P-384 | 790 | 24,000 |
| One for each round, with X25519 | 1,600 | 56,000 |
| Half of the time, with X25519 | 3,700 | 21,000 |

The last column is a mean over 6 s, most of which the storm lasted.

The first rule was meant to protect payments and starved handshakes. Replacing it barely helped, and a profile showed the real
cost: rustls 0.23.49 with ring offers P-384 first, and that took two thirds of the time. The public port now takes only X25519 and
P-256. A new connection then costs 215 µs with its first payment, and holds 31 KB.

Sessions are not resumed. That would be cheaper, but a ticket links one wallet's connections.

## One TLS provider

The public port used aws-lc, and nodes and clients used ring, since that needs only a C compiler. So does aws-lc by now, and the S3 and webhook clients bring it in anyway.
These are µs of processor time for TLS 1.3 with X25519 and AES-128, in memory, in three alternating runs on a busy machine with AVX-512.

| | ring | aws-lc |
|---|---|---|
| The server's handshake, P-256 | 113, 105, 113 | 86, 81, 81 |
| The same, RSA-2048 | 778, 793, 818 | 388, 384, 381 |
| The client's handshake, P-256 | 208, 195, 210 | 190, 175, 180 |
| Sealing and opening 4,000 bytes | 3.1, 2.4, 2.1 | 2.0, 1.7, 1.5 |

So ring went. One thing got dearer: aws-lc gathers processor jitter before its first random byte, which took 43 ms in each process that uses TLS.

## Threads

Each thread has its own gateway, its own links to signers, and no lock. One more thread accepts connections and gives each to the
worker with fewest. `SO_REUSEPORT` would do without that thread, but it shares by hash, and a proxy with a handful of connections
would leave threads idle. We did not measure it.

The scheduler turned out to matter more than any of this under overload: see [admission](admission.md).
