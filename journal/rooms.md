# Rooms: each role says how much it can take

## The problem

In 0.4.0 a gateway kept a [window](windows-and-lateness.md) for each signer, and took any round trip over 250 ms for a queue. Latency cannot tell a slow bank from a full one. So syncs of 200 ms
[collapsed a light load](bugs/sync-1-slow-syncs-collapse-a-light-load.md), and a cold gateway [shed at a distance](bugs/window-1-a-cold-gateway-sheds-at-a-distance.md). The window had grown a rule for each such fault.

## The design

A *stage* has room for what it finished within a horizon, on a clock that stops while it is empty. A signer has two for each lane: an operation's whole stay, and its time at the threads. It tells each gateway
what that one holds, plus a share of what is spare. The gateway measures nothing to decide what to send. The horizon is 250 ms and three *floors*, and the leader says what the floor is.

It is not free of guesses. A disk with a slow sync and one with little bandwidth look the same in any one commit, so somebody has to compare commits. The leader does, since only it sees all the load.

| Gone | Why it is not needed |
|---|---|
| Steering by latency, with its back-off, its flat round trips, its futile rounds and its fading | The stage |
| The mean of a round trip's pongs (load-7) | One signer shares its room out, so shares are even by construction |
| The gateway's discount of its own lateness (load-1) | It measures no latency |
| Widening the other windows at a failover | The room is the signer's, and is warm |
| A stuck operation leaves its window; the discount for bursts of verdicts; a sluggish signer | The signer counts what it holds |

It adds the floor, a trust for cold starts, a longer mean when full, and the gateway's cut of a first backlog. So it is about as much code as before. The other fifteen mechanisms of the old table decide who waits and
where work goes, and none of them became needless.

## Against the windows

These are the simulator's trials. A seed draws another run on each build, so only the kinds compare.

| Trial | Windows | Rooms |
|---|---|---|
| `long-syncs`: seeds that miss, and the share that clears | 16 of 16; 2 to 18% | 0 of 12; all |
| `cold-gateway`: seeds with a 503 | 4 of 16, with up to 104,262 | 0 of 12 |
| Starved signers: % of the best, and the longest pause | 95 to 98; 91 ms, in 6 seeds | 96 to 100; 133 ms, in 12 |
| Starved stores: % of the best, and the longest pause | 95 to 98; 198 ms, in 6 seeds | 90 to 98; 286 ms, in 12 |
| Starved disks: % of the best, and the longest pause | 94 to 107; 195 ms, in 6 seeds | 97 to 110; 439 ms, in 12 |
| Starved links: % of the best, and the longest pause | 98 to 128; 104 ms, in 6 seeds | 105 to 119; 129 ms, in 12 |
| Starved sequencers: % of the best, and the longest pause | 89 to 98; 316 ms, in 6 seeds | 92 to 100; 401 ms, in 12 |
| Sequencers four times as slow again (load-2): seeds that miss | 7 of 16 | **6 of 8**, on an earlier build. Its best was higher, and under overload both cleared about 220 a second. |

The search went on to 282 trials of every kind, and **one missed**: in `tallow-sim 267 --load` at a23dc10a, starved stores cleared 89% of their best. It is not traced. The windows missed 2 of 30 starved trials.

Rooms won on the first two rows. **They lose on pauses:** a full bank answers in larger batches, so the longest pause is up to twice as long.

On real processes without IFMA, at 4,000 wallet-shaped payments a second with every sync at 1 s, 0.4.0 cleared about 100 a second in three runs. Rooms cleared all, with no 503, and the longest waits were 3.4, 3.3 and 4.3 s.
The script first took the share over the whole fault, which gave 89%, since the last 1.7 s are still under way. It now leaves out the first five seconds. Offered 10,000 a second, of which the bank can do about 6,000, rooms cleared
about **70%** of that.

**Ordinary traffic pays something near the ceiling.** The commit before against this change and the [strands](lossy-links.md) together, on eight cores without IFMA, in ms:

| One-coin payments a second | Median before | After | p99 before | After |
|--:|---|---|---|---|
| 100 | 2.9, 2.7, 2.9 | 2.9, 2.9, 3.0 | 4.0, 4.7, 4.7 | 4.5, 4.6, 4.5 |
| 10,000 | 5.8, 5.4, 6.0 | 5.7, 5.9, 6.7 | 17, 9.2, 10 | 10, 10, 11 |
| 20,000 | 9.0, 8.5, 8.6 | **9.3, 9.5, 10.3** | 39, 17, 17 | 18, 18, 19 |

We have not found where that goes, nor timed the two changes apart. In one profile at 10,000 a second the new functions had under 1% of the samples.

Later runs on such machines did not show the rise again, but they also had [our own HTTP server](own-http.md). One build's median moved between 6.9 and 9.1 ms from run to run, and was longest in the runs with the fewest wake-ups for each payment, so
three runs cannot show 1 ms. What does repeat is that the signers' main threads take 1 to 5 µs more for a payment than 0.4.0's 40.

## What went wrong on the way

Each row is the first run after the change, with the rows above it.

| Fault | Cause | Change | Gain |
|---|---|---|---|
| Starved disks paused for 0.6 to 1 s | A whole batch counted, however long it had taken, so each was larger than the last | Work that took longer than the horizon counts in part | 1 s to 315 ms |
| A starved leader got three times its room | When no gateway held anything, each was offered all that was spare | Shares go by the gateways that have lately had work | With the rows above and below, slow sequencers' median share from 59 to 82% |
| Claims were judged twice | A barrier overtook the claims of its turn, and the signer took them for lost. 0.4.0 does this too. | Barriers follow claims | |
| A cold start on 1 s syncs cleared 12 to 22% | Doubling once in two seconds is too slow | Until its work meets a queue, a signer trusts 3,000 payments for each second of floor | All cleared |
| A false floor, with that trust, flooded a slow leader | A leader that is short of processor time has uneven rounds | It raises no floor, and a round is compared with the usual rate and not the last | Worst share from 22 to 61% |
| Starved sequencers cleared 83 and 86% | The room swung with the batches | A full stage goes by the mean of a second | 90 to 100%, in 20 seeds |
| p99 was 0.3 to 0.9 s after an overload, in 4 seeds of 20 | A large batch emptied the gateway's queue, which then admitted everything for 200 ms again | An overloaded queue does not measure afresh | 0 of 10 |
| A cold start on the leader's slow disk cleared 26 to 42% | The answer to a barrier left before the verdicts, so the signer never saw a commit | Verdicts go first | All cleared |
| Starved disks recovered late, in 1 seed of 10 | A false floor made the gateway admit for 0.6 s | Its first backlog is cut to 4 s | |
| Starved stores cleared 84%, in 1 seed of 10 | We guess that spare room went to copies of late reads | A store with a hidden queue has little to spare | 91% at worst, in 15 seeds |

We first blamed the design for stores that cleared half as much as before. Those seeds have one store in each zone, and the ones that we compared them with have two.

## Not built

- **A rate in place of an amount** needs no floor, but nothing then bounds a queue in a socket.
- **Credit from the leader** makes claims queue after their reads, which [starved a bank](windows-and-lateness.md#the-idle-bank-that-kept-reading) in 0.2.0.
- **Timing each sync where it is made** would be cleaner than the leader's rounds, since no thread or link blurs it. It was [built later](timing-syncs.md).
