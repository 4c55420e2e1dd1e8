# Which rules of flow control can go

## The problem

Flow control has about 32 files and 110 constants. The aim was half the files, with one kind of queue and one kind of window. **It is missed: one constant went, and no file.**

Much of it is of one kind already. A `Stage` is the window at a signer's threads, for an operation's whole stay, at each store, and for overdue work. A `FairQueue` is the queue of each lane, and of three of the HTTP server's five lines.
The exceptions are the limit for a full link, and the front line of a thread that is behind. The bulk is the rules around those two types, so we turned each off in turn with [a patch](../experiments/flow-rules/README.md).

## Each rule off, alone

The first judge was the tests of the gateway, or of the signer for a store's window. A rule that passed went on to the simulator, or to a reason for keeping it.

| Rule | Without it |
|---|---|
| A backlog whose clients are leaving gives way | Clients that wait a second receive 13% of the bank's rate, against a bound of 98. |
| A backlog that is shrinking gives way | A failover soon after a pause costs new payments 1.2 s, against a bound of 0.35. |
| A steady backlog stays in order for 2 s | At least four tests fail, one for clients that pay again as soon as they are answered. |
| The overdue get a third in an overload | A flood starves them. |
| A newcomer that would pass the backlog is admitted | Payments beside a flood from their address wait 120 ms, against a bound of 100. |
| Work that has waited may go to another signer | At least three tests fail. Status queries stay at one signer. |
| A distant gateway gets more room | Payments beside a flood wait 108 ms. |
| The limit for a full link | The link clears 71% of its rate. |
| A signer that is often late is left alone | Payments wait for one that runs a tenth of the time. |
| A flood of suspects keeps to its share | 2,000 forgeries are checked beside 1,000 payments. |
| One full status query at a time | Its two tests fail. |
| No trust after a signer was nearly full | One slow commit lets in 3.4 s of work. |
| A store's window, or its report of its queue | A small query waits over a second behind restores. |
| A full signer's room goes by the mean of a second | The tests pass. In the simulator, 3 of 5 starved seeds miss: sequencers clear 88%, and stores recover late. |
| A deserted backlog goes only while the bank is quick | The tests pass. With this and four other rules off, 4 of 19 starved seeds recover late, and starved disks' p99 rises from 67 ms to 115. Not run alone. |
| Signers tell a gateway of new room between replies | With syncs of a second, an overloaded bank clears 90%, which is the bound. It was 96 or 97. |
| A store with a hidden queue gets a small window | The tests pass. Three seeds of starved stores clear 94, 94 and 93%, against 93, 97 and 98. That is little, but it is worse, and the bound is 90. |
| Overdue work has its own window | The tests pass. [Its entry](holding-not-refusing.md#the-rivals) has the simulator's p99 without it, of 276 ms. |
| **Status queries may queue for 55 s** | No test fails. **It is gone.** |

Four more passed the tests, and are kept untried, since nothing that we could run here sees what they are for.

| Rule | What would judge it |
|---|---|
| Other lanes keep to a share while payments wait | `bench/one_client.py` on a quiet machine. The tests' signers rank all work, and a real one ranks only its arithmetic. |
| A request that became a suspect while it waited changes lanes | The same, with forgeries on many connections |
| Half of a signer's spare room goes by what each gateway holds | Many machines, where a signer has dozens of quiet gateways |
| The first requests in an empty queue skip the turns | The gateway's processor time for batches. It is there only for speed. |

## What that shows

Each rule answers one of the trials, and the trials ask for things that pull apart: a backlog is served in order if its clients wait, and newest first if they leave. Taking rules away one at a time will not halve this.
That needs either fewer promises, or a design that meets several with one rule, and we have none to offer.

**A wrong guess.** We removed the mean of a second and the hidden queue together, because 19 seeds with five rules off had cleared 93% or more, and we blamed their late recoveries on another of the five. CI's second seed failed.
