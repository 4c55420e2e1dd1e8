# One failover for the generator, the wallet and the merchant's server

## The problem

On 30 machines, payments waited up to 25 s after a zone died, although the bank had a leader within 0.2 s ([load-9](bugs/load-9-long-waits-after-a-zone-dies.md)). [The rig](../docs/load.md#faults-and-noise-on-one-host)
showed the same on one host: a wait of 21.6 s, of which 21.5 passed before the first attempt was sent. So the cause was in `tallow load`, which had these faults.

1. A lost HTTP/2 connection was not dialled again until each of its idle streams had drawn a payment and failed. A restarted gateway got nothing for 22 s.
2. All of a dead zone's connections moved to the next gateway in the list.
3. A hedge was never hedged, and a hedge that failed gave up while the original hung.
4. Each late request woke about 48 times in 10 s, which filled the thread.

The wallet and the merchant's server had other code for the same choices. It had the second fault too, never went back to a gateway, hedged whether or not the whole bank was slow, and ignored `Retry-After`.

## What we chose

[One module](../crates/clients/client/src/failover/mod.rs) with no IO decides for all three. The blocking client and the generator keep only their own threads and sockets.

| Rule | Why |
|---|---|
| Hedge only when the gateway has served nothing for half of the wait, and another looks well. Ten answers earn a hedge. | A copy helps against a dead gateway, and harms a busy bank. |
| A gateway that has just ended a long silence does not look well for 25 ms. | Gateways resume a little apart after an election, and the first would make the rest look dead. This was reasoned, and not timed by itself. |
| Of the gateways that are up, choose in turn. If none is, choose the oldest failure. | A dead zone's traffic spreads evenly, and every gateway gets tried. |
| Go back to your own gateway. | Otherwise faults in a row gather all clients in one zone. |
| After one failure, try another gateway at once. Then wait for `Retry-After` and a backoff. | The header asks for 1 to 5 s, which is too much to pay for one gateway that is stopping. |

**The generator finds a gateway that is back by a probe,** a status query on a new connection every 0.4 s. Waiting for the old connection takes as long as TCP's backoff, and the old timer of 5 s returned connections just
in time for the next fault. A wallet has no probe, and tries its own gateway again after a minute.

**The generator keeps each gateway's requests in order of sending,** and looks only at the oldest. That replaced a timer for each late request.

**It avoids a silent gateway no sooner than before.** Avoiding one after 20 ms would cost the bank nothing and lower p99 under noise. But the generator stands for many wallets, which cannot warn each other, so that would flatter the bank.
For the same reason it ignores `Retry-After` unless it is given `--polite`: no stock wallet waits for that header.

## What it gains

`bench/rig/rig.py --rate 5500`: a kill, two power cuts, a pause and a partition, each of one zone for 3 s, and 5 s apart. Two zones cleared 6,900 a second in one run just before, so this is 80% of that.
Builds are `--profile fast`, on 14 cores of an AMD EPYC VM with IFMA. Builds and tests filled its other cores, and the ceiling drifted with them. The old generator and the shared failover took turns, and the other runs came later. These are all the runs at this rate. No answer was wrong, and every audit passed.

| Bank | Generator | Longest wait, ms | Worst phase's p99 | Longest before a first attempt | Hedges | Most that the host stole in a phase |
|---|---|--:|--:|--:|--:|--:|
| `334f294a` | The same | **4,096** | 3,785 | 2,474 | 9,352 | 6% |
| | | **6,652** | 5,145 | 4,915 | 9,698 | 3% |
| | | **3,310** | 954 | 52 | 2,460 | 5% |
| | With only the four faults mended | 383 | 270 | 54 | 6,454 | 2% |
| | With the shared failover | 416 | 248 | 58 | 2,939 | 0% |
| | | **1,933** | 1,737 | 174 | 6,716 | 18% |
| | | 272 | 217 | 67 | 2,767 | 0% |
| `52b51409`, whose gateways hold requests under overload | The same | **631** | 467 | 85 | 3,769 | 11% |
| | | 500 | 369 | 99 | 3,309 | 1% |
| | | **631** | 565 | 79 | 3,310 | 1% |

So the four mends bring the gain. The shared failover adds none that shows in the longest wait, and sent under half as many hedges on a calm host, against one run. No run met the rig's bound of 200 ms on p99.

**The target of 500 ms is not shown:** it held in two of three runs with the old bank, and in one of three with the new, just. The new bank's runs had no control, and a whole test run shared the host with them,
so they do not show whether that bank is any worse. A quiet host must settle it.

Before the four mends were tested here, a prototype of them took the longest wait at 6,000 a second from 2,130 and 3,539 ms to 237 and 227, on a quieter host. The four were not timed apart.

**The waits over 500 ms that are left came when the bank was full,** and no payment waited over 174 ms to be sent.

- In the run with 1,933, the host stole time, and two zones cleared 4,200 to 5,100 a second. The bank gave 361,000 503s. No other run with a mended generator had a failed attempt but for lost or refused connections.
- In the first run with 631, the longest wait came with all zones up, while the host stole 11%. The six gateways were within 6% of each other in answers.
- In the second, the host stole little, but the same two zones cleared 4,100, 5,000 and 7,500 in three seconds in a row. The backlog stood evenly at their four gateways. We take that for other work on the cores' hyperthreads, and did not show it.

The clients' own part is the wait before a hedge, of 100 to 150 ms. A payment that was sent to the struck zone pays that and then the backlog, which made 528 ms once. Hedging sooner would add to that backlog.

**One weakness is known, and did not show in these runs.** A request is late only after three times its gateway's usual wait. If a zone falls silent while waits are already over 170 ms, its requests get their hedges after more than 500.

## A balancer that counts requests in flight

On many machines, a gateway whose host stole 45% of its time kept its full share of the requests, and made the tail. Separate wallets cannot know better, but a load balancer can. With `--least-busy` the generator gives each request to the least busy of four
free streams. It is off by default, for the reason above. The proxies in `deploy/` still take turns: they count a WebSocket as a request in flight, so by our reading a gateway that had just started would get all new requests.

## What failed

- **Hedging after 15 or 20 ms,** in a prototype, gave p99 of 43 against 57 ms under noise while processors were spare. On busy gateways it gave 983 against 158 ms, and 38,000 503s.
- **Our first test of redialling passed without the fix.** It had one gateway, so waiting payments soon used up the dead streams. It now has a second gateway that takes them.

## The generator as an instrument

**Its connections held 30 ms of requests.** Once waits neared that, it was a closed loop: payments queued in the generator, and [the bank had idle cores](back-end.md). They now hold 60 ms, and a third more under bursts.

**It gave a thread 20,000 requests a second,** and three times that in a burst. Against nginx with canned replies, on the busy VM above, one thread sent at most 33,000 one-coin or 23,000 wallet-shaped requests a second over HTTP/1.1.
A thread now gets 12,000 at the height of a burst. So 250,000 one-coin payments a second take 21 threads, and 72,000 wallet-shaped ones take 6. That is arithmetic: we had no bank so fast to try it on.

**We did not make a request cheaper.** Over HTTP/1.1, 64 to 71% of its time is the kernel's, for one write, one read and waking the server. Over HTTP/2 no function but `memmove` takes 5%, and a 503 costs as much as an answer.

| Tried | µs a request before | After | |
|---|---|---|---|
| No lock on the keysets, with four threads | 48, 45, 34 | 33, 40, 47 | No gain shows. We kept it, since all threads wrote the same cache lines several times for each payment. |
| A new buffer for each request in place of a cold one for each stream, over HTTP/2 | 51, 71, 67 | 60, 62, 62 | Undone. nginx allowed 128 streams, so requests queued in memory, and this trial says little. |
| The same over HTTP/1.1 | 43, 42 | 48 | Undone |

## Uneven traffic

`--shape uneven` follows sizes that a model measured with three stock wallets, over fifty payments each. Our first model of a payer spent one coin that covered the amount, and some others at random. That gave cashu-ts 9.5 outputs
against its real 8.0. Spending the amount's own largest coins brought every mean within a tenth. Busy payees show only as the keys of locks: connections are still chosen evenly.
