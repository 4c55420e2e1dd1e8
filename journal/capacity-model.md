# Giving simulated work a cost

## The problem

In the simulator every job took a random few milliseconds, and everything else took no time. So it was wrong in both directions. A store that
searched two keys at a time needed half a second for a large read, which failed about 1 market seed in 20. And no load could saturate a
node or a link, so the stores' collapse in 0.1.0 and the follower that never caught up in 0.2.0 were both found only on real machines.

## Choices

These were weighed by reasoning, not built side by side.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What a job costs | The job says, from its size | Timing the real work | A seed must replay on any machine. |
| What a turn costs | The bytes in and out, the look-ups that a store answers and the records that it applies | Charging a read when it arrives | A real store queues a read cheaply. Charged on arrival, the backlog would stand in the simulator's inbox, where no rule of the bank can see or shed it. |
| How to saturate a bank | Slow one part down until it allows about 1,000 payments a second | The real rates | The cryptography is real, so 500,000 requests a second would take minutes for each simulated second. |
| Bounds on stalls | Machines and links of ordinary speed, at 600 payments a second | The slowed bank | Time-outs and message sizes do not scale with it. One append of 256 KB would hold up heartbeats for 100 ms. |
| Clients | New ones, which pay at a fixed rate | The standard ones | Those start nothing while 48 questions are open, so they cannot overload anything. |

## Does it agree with machines?

The costs are round numbers from [sizing](../docs/sizing.md), and were not fitted. The first run was on a bank with the replication,
elections and flow control of 0.2.0.

| Fault | On real processes | Simulated |
|---|---|---|
| The leader is paused or cut off; deaf | 400 to 950 ms | 355 to 375 ms; 970 ms |
| The leader is killed | 26 to 126 ms | 61 ms |
| A signer is paused | 182 to 204 ms | 171 to 177 ms |
| The leader's machine gets 60 ms of delay | A median of 137 ms | p99 of 147 to 152 ms |
| A paused follower | Never catches up in one try of five | Never, in three of three with 1% loss; in 300 ms with none |
| Starved sequencers | 51% of their best, and a pause of 3 s | 19 and 27%, and a pause of 4 s; 110% with a zone down |
| Starved stores | 4 s to recover | 77 to 97%, and p99 of 2 to 3 s from 2 s afterwards |
| Syncs of 100 ms on two sequencers | p99 of 2.4 to 3.6 s | **174 to 210 ms** |

The last is a miss. We take the cause to be a window of 64 appends, which 600 payments a second do not fill. A limit that is a fixed count
or size is met only at real rates, so the trials do not replace runs on machines.

Both old collapses are mutants now: `StoreWindow` lets signers and gateways send without limit, and `AcknowledgementsOpen` sends an append for every
heartbeat's reply. Each fails its first seed.

## What we got wrong

- **The first bound on recovery could not be met.** Payments that were shed during the overload retried until they cleared. That left 2.7 s of
  the bank's capacity waiting at the clients, which half load drains in over 5 s. They are now given up, as in the real benchmark.
- **The first mutant of the stores took out only the signers' window.** It was caught under that mistaken bound, and in none of 17 seeds afterwards,
  since the gateways' windows cover for it.
- **A client can hear of a commit before the observer does,** which learns it from the leader's next append. Payments are held against the log
  at the end of a trial.
- **"Best" is measured with at most 256 payments in flight.** Where larger batches pay, as on starved links, an overload clears more than that,
  and the bound of 90% is easier than it sounds.
