# Dispatch and failover

The hedges and fixed time-outs here are those of 0.2.0. [One window, and one rule for late](windows-and-lateness.md) replaced them.

## The problem

A signer can die, pause, restart or lose the leader while it holds a request, and a message can vanish. Of the three stock
wallets only one retries a 503 at once, so the gateway has to hide all of this, in well under 500 ms. Sending a request
again is always safe, because the recorded spend fixes its outcome. It is not always wise: the usual reason that a request
is late is that the bank is full, and a copy makes that worse.

## Two reasons to send again

The design separates moving work from adding it.

| | Failover | Hedge |
|---|---|---|
| Trigger | Evidence about a signer | A request is overdue at a signer that seems well |
| Adds work | No | It may |
| Budget | None, but it must fit in another signer's window | 5% of finished work, plus 100 one-coin payments a second |

One timeout for each request was the simpler option, and we did not build it. Short enough to hide a paused signer, it fires
for every request during a change of leader, and doubles the load at the worst moment. Pings find a bad signer once, for all
of its requests, so the timeout can be long (400 ms, doubling) and rare.

The delay that each fault adds, in the gateway's tests against model signers 1 ms away:

| Fault | Noticed by | Delay at most |
|---|---|--:|
| Killed | The connection breaks | 5 ms |
| Says that it is busy or stopping | Its reply | 5 ms |
| Restarted | A new boot number in its next pong | 30 ms |
| Paused, or cut off from the gateway | Six pings, 25 ms apart, without a word | 200 ms |
| Cut off from the leader | Its pong says so for 100 ms while another's does not | 200 ms, plus its own time to notice |
| A message is lost | The hedge | 550 ms |

On real machines at 50,000 payments a second, a paused signer delayed no payment by more than 204 ms, and a killed one was hard to see
([docs/storms.md](past-storms.md#faults-at-peak)).

## Whose second it was

With the leader's zone killed, p99.9 was 319 ms but the slowest payment took 1.1 s. The figure suggested a lost SYN, which TCP sends again after a
second. That guess was wrong. The load generator's idle connections did not watch their sockets, and it hands them out longest idle first. So for 0.7 s
a third of its pool was dead, and each of those 12,000 connections failed one request. A request that drew several in a row paused for longer each time.

A client library's pool drops a connection that its server has closed, and now the generator does too. The bank was not changed. On the same machines, in
consecutive runs, failed requests fell from 12,023 to 907, which are those that were in flight, and the slowest payment from 1,090 ms to 338.
Four runs gave 338 to 457 ms, so the margin is thin. The 12,000 handshakes now all come within about 50 ms, while the new leader is being elected.

## Small decisions

- **Count pings, not time.** A gateway that was itself paused would otherwise wake to find every signer silent.
- **A request keeps its id.** A signer ignores an id that it holds, so a copy sent to the same signer costs only its bytes,
  and a late reply from a signer that was given up on still counts.
- **Nothing is cancelled at a failover,** only at the outcome. The first signer may be slow and nearly done.
- **Losing the leader moves nothing while all signers have lost it.** They hear of the new one a few milliseconds apart,
  hence the 100 ms.
- **An overdue request leaves its signer's window.** If one range's stores were down, the requests that touch it would
  otherwise fill the window and stop all the others.
- **A signer that turns a request down is not avoided for it.** One request that no signer can serve would otherwise rest them
  all. The request itself rests, after its third rebuff, and then draws on the budget for hedges.
- **The nearest signer first, until its window is full:** same machine, then same zone. Choosing by reported delay would send every gateway thread to the same signer
  for the 25 ms between pongs.
- **An idle gateway pings once a second.** A request for keys asks first if the last answer is over 100 ms old, and "unknown
  keyset" always waits for an answer to a ping sent after the request arrived.

## Sharing an execution

Spends that parse to the same request and reach one gateway thread share an execution. Status and restore never do: "unspent" must rest on a read
made after the request arrived, and an execution already under way may have read earlier.

Copies that reach different threads are not joined. Joining them would take a table shared between threads, or routing each
request to a signer by its hash, which gives up the preference for the own zone. The second copy finds the spend recorded, or
is sent back by the leader to read again, so it costs one more signing and nothing in the log.

Subscriptions have [an entry of their own](subscriptions.md).
