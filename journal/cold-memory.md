# The gateway waits for memory

## The problem

With [our own connections](own-http.md), a one-coin swap over HTTP/1.1 still took the gateway 23 µs, against 8.5 for a bare request and reply. We wanted single swaps at 1.5 times the rate of 0.4.0, and a status query in 40 µs.
**The gateway did not get near that: it gained 5 to 17%, and over HTTP/2 nothing that we can tell from noise.**

## The roofline

These are shares of the gateway's time, in one profile each on a busy machine, after the first three changes below.

| % | Kernel | `h2` | Our server and Tokio | Allocating and copying | JSON, Borsh and TLS | The gateway's logic |
|---|--:|--:|--:|--:|--:|--:|
| HTTP/1.1 | 55 | | 18 | 8 | 7 | 8 |
| HTTP/2 | 13 | 25 | 15 | 20 | 10 | 9 |
| Binary batches of 64 | 23 | | 9 | 21 | 12 | 25 |

Over HTTP/1.1 a request is one read and one write. The write is 31%, of which half delivers the packet on loopback and wakes the client. The read is 12%, and polling 3%. Clocks are under 1%, and a request sets no timer.
So the kernel's 55% is the floor here, and we had been wrong to take a bare server's 8.5 µs for it: that server's sockets stay in the caches. Ours wait 10 ms or more for the bank, on cores that sign meanwhile.
The same holds for our own code, whose hottest places were first loads: of a future, of a hash map's entry, and of the allocator's free list.

## What each change gains

Builds ran side by side, each with one gateway thread at 10,000 to 23,000 a second, on a very busy machine with IFMA and without link-time optimisation. The figures are µs of gateway for a swap, from one run of 6 s.
Only the two in one cell compare. The changes within a row were not timed apart.

| Change | HTTP/1.1 | HTTP/2 | Binary batches |
|---|---|---|---|
| Our own poller, so that an event names the record that holds the socket; rings in place of three hash maps, and no turns in a short queue; short HTTP/2 responses go out at once, without a length | 30.5 to 28.2 | 38.3 to 38.2 | 9.0 to 8.2 |
| The next task is prefetched during this one's system call; one spare buffer; swaps of a batch count towards naps | 25.1 to 23.1 | 19.8 to 18.4 | 6.1 to 5.3 |
| No task for an HTTP/2 request that comes whole, in five runs, which we [took back](bugs/reply-1-a-long-response-aborts-a-gateway.md) | | 18.1 to 17.0, 17.2 to 17.4, 19.6 to 17.9, 18.9 to 17.2, 22.6 to 22.3 | |
| Naps of 3 ms, which we dropped | 23.1 to 24.1 | 18.4 to 18.0 | 5.3 to 5.7 |

| All that were kept, in three runs | Before | After |
|---|---|---|
| HTTP/1.1 | 25.7, 29.6, 36.8 | 21.3, 28.1, 34.7 |
| HTTP/2 | 19.0, 24.3, 23.0 | 19.6, 18.9, 22.6 |
| Binary batches | 7.9, 8.6, 8.3 | 7.0, 7.9, 7.8 |
| Status of five coins | 31.4, 33.5, 31.0 | 27.8, 31.3, 29.4 |

We have no such comparison at the ceiling of a quiet machine. h2spec passes 145 of 146, as before.

## Not built

- **A batch as one operation.** Its swaps now lie side by side, and go to one signer in one message while that has room. Each still has its own record, so the screen, cancelling and failover are written once.
  Holding them as bytes would save about a tenth of the gateway's time for a batch, by the profile.
- **Our own HTTP/2 framing** might halve the gateway's time there. It would be a second large parser on a public port, so `h2` stays.
- **io_uring** saved under 1 µs in a prototype. It spares the calls, and not the cold sockets.

## The worst gap among the public paths

The example `operations` now times batches, receipts, sales and pages too. On a busy machine a thousand receipts took 79 ms, against 34 for a swap of a thousand coins and 6 for their status. Each fresh signature was checked
by itself, which costs more than making it. They are now checked together, and [made on the engine](shared-doublings.md). A later run gave 21 ms, against 40 for the swap.

## The storm

The first run of `bench/storm.py local` took 28 s to clear its backlog, with 562,000 503s, on a host that held back some of its processors. The [later runs](../docs/storms.md#the-retry-storms) took 17 to 18. The curve's arithmetic had
become a third cheaper meanwhile, and we take that for the main cause: of the 16 cores it had 9.6, gateways 2.9, stores 1.2, the signers' own threads 1.0 and sequencers 0.5. In each run about 200 requests timed out and were sent again.

Those runs came before the [limit for full links](bugs/load-3-connections-outgrow-the-room.md), and had the front line that we later gave up. So did the manual's crowds and floods. We ran the later code only on a machine with several times more work than cores,
where it **missed**: 46 s at an eighth of the scale. Side by side there, in a shorter storm, the build that had passed took 34 s and the later one 29.
