# Failures at 50,000 payments a second

## The problem

No single failure should delay a payment by more than 150 ms. The simulator met that, and so did virtual machines at 5,000 payments a
second, but for a paused zone. Three things were open: stalls when a cut healed, slow disks, and the full rate. The first two had one
cause each. **At the full rate the target is missed**, and this page shows what stops it. Current figures are in
[the manual](../docs/sequencers.md#failures). Times here are in ms.

## The stall when a cut heals

`tallow chaos run cut-zones` stalled payments for up to 2.3 s, at every heal. We suspected TCP's back-off, but the cuts are made by proxies,
which lose no packet. The record showed the two healthy zones stalling from the instant of the heal until the last link was up again.

A link begins a connection every 200 ms, in case the last SYN was lost, and gives each 3 s. A proxy accepts them all, and so does the kernel of
a paused node. At the heal every link shook hands 15 times, at both ends, on the threads that carry payments.

| Change | Longest stall at each of three heals |
|---|---|
| None | 445, 536, 565 |
| Proxies and listeners drop the attempts that were given up | 471, 388, 461 |
| **Listeners drop those, and a link begins none while one is shaking hands** | None of 100 |

We first blamed the dead attempts, of which there are more. The live ones were enough. Once the product was mended the proxies needed no change.
On quiet cores, with cuts of 20 s each way and both ways, all 9 heals had stalled for 227 to 519, and now none stalls for 100. The price is
that a path which is cut in the middle of a handshake is tried afresh after 3 s, not 200 ms.

## Slow syncs

With syncs of 100 ms on two sequencers, a commit should wait for two at most. There were two faults.

**Beginning a log file took three syncs:** the old file's last frame, the new file's first, and the folder. The simulators charged a write
one delay, whatever it did, so they could not see it. They now charge each sync.

| Option | Why not, or why |
|---|---|
| Each sequencer rolls at a different time | By chance they still overlap for about 2% of payments, and with a zone down it gains nothing. Not built. |
| Name the spare in advance | A bad first frame would no longer be told from an unused file, and making the spare would race with a roll. Not built. |
| **Checkpoint one write behind, and sync the name later** | A start must also look for the newest segment under the spare's name. |

Filling a spare on such a disk takes 3.3 s, and a file lasts 1.7, so a file now grows until a spare is ready. `ledger-bench` at 50,000 five-coin
claims a second, in turn with the old build, had p99 of 204, 205 and 213 against 350, 409 and 388.

**Gateways' windows must grow eightfold**, since payments take 190 in place of 25. They grow by the root of their headroom, which is small
near their limit of 250, so a backlog builds for a second and takes three or four to clear.

| Windows, at 50,000 a second, one try of each pair of disks | Longest wait | p99 in the third second | In the simulator's overloads |
|---|--:|--:|---|
| **As they are** | 1,180 and 1,008 | 1,024 and 578 | Starved stores clear 100 to 106% of their best |
| Idle ones grow to hold 250 ms of their present rate | 492 and 377 | 281 and 255 | Starved sequencers fell from 83 to 56% in one seed |
| The same, unless they shrank in the last second | Not run | Not run | Starved stores clear 94 to 97% |

A window that is ready for slow disks also lets a storm through. Storms are the likelier, so the windows stay.

## The full rate

The first run took 317 for a paused leader, and up to 2,507 for a zone. Much of that was the measurement.

| What was wrong | How it showed | What was done |
|---|---|---|
| The generator sent a copy of every request that took 100 ms, from a budget of thousands | After an election, up to 37,000 more requests a second kept waits over 100 for seconds. A paused zone cost 549, and at worst 1,040. | It hedges only away from a gateway that is silent while another works, and after three times the usual wait, as our client does. |
| Its free links stayed in runs | One gateway held 4,400 requests, and another 2,200. | It picks links at random. |
| One thread sent 20,000 requests a second | It was 89% busy. | More instances. |
| Clocks were up to 107 apart | A zone failed in steps. | They are set before each run. |
| A paused zone came 4 s after a killed one | The generator had not gone back to the killed gateway, so one gateway had nearly all the load: 555, and at worst 958. | Those faults were run again alone. |

One fault was the bank's. A follower cannot tell the leader's silence from its own machine's, and an election waits for both followers. One
noisy machine held its time-out at 130 to 165 for a minute, while the other two stayed at 90, and elections took 155 to 217. Followers now go by
the median of the three sequencers' figures. The lower of the two followers' would not do: a leader that was deposed needlessly has not seen its
own silence, and would have the mistake repeated.

## What stops it

With no fault at all, the median payment takes about 32 on these machines, and the slowest in two seconds takes 85. Their traffic goes through
tunnels on their own cores, and a payment makes ten hops. Half the rate gave nearly the same median, and 0.2.0 has it too. A lost leader's
slowest payment takes the election and a little more than that slowest wait:

| The leader is | Another leads after, median | Slowest payment, median | Difference |
|---|--:|--:|--:|
| Killed | 45 | 141 | 96 |
| Paused | 109 | 220 | 111 |

So even an election that took no time would leave about 100, and 150 needs a time-out near 30. We tried:

| Design | Result |
|---|---|
| A floor of 45 for the time-out, not 90 | 118 to 152 in the first three tries. Then healthy leaders fell silent for 40 to 60, the time-out followed them to 135, and the next five took 170 to 212. One election was needless. |
| Windows with room for a stall, as above | No better: 264 against 211, on a noisier minute. |
| No hedges at all | 211, so the copies no longer matter to a lost leader. |
| Six signers, not three | A lost zone left no standing queue, but more links raised the median from 25 to 32. |

A time-out below the silences would meet the bound only by deposing healthy leaders, which another target forbids. A lost zone adds the client's
100 before it asks another gateway, and half as much load again on each gateway that is left.

Two designs are untried. A new leader could tell signers, who now poll for it, which would save about 7. Followers could keep the table of recent
writes, so that a new leader need not have every claim read again, for perhaps 20. Neither closes the gap on these machines.

## The tables of those runs

`bench/faults.py` runs a bank's nodes on any hosts, strikes them on a timetable, and prints tables like these. Its `--help` has the steps. The load is
wallet-shaped, with a status poll for every five payments. Every signature was checked, and the status of a hundredth of the coins.

```sh
tallow load soak --dir bank --shape wallet --polls 0.2 --audit 0.01 --http2 --connections 24 --streams 170 \
    --rate 4166 --duration 370s --start-at "$START" --json g1.json    # twelve of these; then tallow load merge
```

A cell is the longest wait of any payment, in ms: the median of ten tries, and the worst. No payment went unanswered in any run with a fault.

### The leader or its zone

The machines were AMD EPYC virtual machines with IFMA, in three zones 2 ms apart. In each zone a sequencer had 2 cores, a store 4, a gateway 5, and two
signers 6 and 5. The load was 50,000 a second, with a median wait of about 32 ms. Each fault lasted 2 s, and the next came 2 s later.

| Fault | As it strikes | In 0.2.0 | Beside a store | As it ends | In 0.2.0 | Beside a store |
|---|--:|--:|--:|--:|--:|--:|
| None | 85, 103 | 126, 762 | 76, 242 | | | |
| The leader is killed | 141, 190 | 230, 426 | 123, 170 | 108, 232 | 239, 2,073 | 92, 218 |
| Paused | 220, 348 | 815, 2,425 | 288, 401 | 102, 135 | 269, 1,573 | 104, 167 |
| Cut off | 232, 399 | 768, 1,073 | 262, 424 | 100, 133 | 305, 1,049 | 110, 166 |
| Deaf | 221, 350 | 1,012, 1,311 | 263, 373 | 85, 144 | 420, 1,368 | 97, 145 |
| Its zone is killed | 143, 194 | 273, 514 | 134, 196 | 135, 223 | 202, 373 | 134, 183 |
| Paused | 285, 467 | 1,081, 1,335 * | 616, 1,114 * | 99, 336 | 723, 905 * | 359, 1,147 * |
| Cut off | 303, 356 | 1,020, 2,376 * | 376, 717 * | 106, 173 | 311, 549 * | 188, 451 * |
| Deaf | 449, 561 | 1,051, 2,359 | 390, 463 | 135, 272 | 471, 1,425 | 136, 354 |

\* These came so soon after a killed zone that most clients were on one gateway. Under that timetable the first column was 555, 958 and 316, 627.

Where the machines add little, the target is met. On 8 cores of one Xeon, with each host in a network namespace and 4,000 payments a second:

| | Leader paused | Cut off | Deaf | Zone paused | Cut off |
|---|--:|--:|--:|--:|--:|
| As it strikes | 112, 116 | 113, 118 | 117, 126 | 124, 130 | 130, 135 |
| As it ends | 20, 83 | 23, 36 | 14, 23 | 31, 44 | 22, 29 |

### Any other node

These had the same virtual machines and load, with one signer in each zone. Each fault lasted 1 s. 0.2.0 was not run.

| As it strikes; as it ends | Killed | Paused | Cut off | Deaf |
|---|--:|--:|--:|--:|
| A follower | 75, 114; 90, 115 | 125, 234; 164, 299 | 125, 187; 120, 183 | 86, 201; 87, 146 |
| A store | 76, 234; 83, 132 | 76, 101; 84, 139 | 91, 136; 114, 138 | 83, 156; 84, 132 |
| A signer | 94, 143; 106, 154 | 129, 164; 98, 127 | 136, 145; 109, 145 | 117, 170; 91, 241 |
| A gateway, whose clients ask another after 100 ms | 99, 134; 111, 266 | 187, 225; 109, 190 | 188, 225; 145, 234 | 184, 221; 115, 134 |

| On that bank | Result |
|---|---|
| 90 faults in a row, drawn at random from all of the above | Every node caught up within 1.7 s of each fault's end. The longest wait was 799 ms. |
| A zone and one more store are down for 75 s, and a sequencer is killed or rebooted | In four tries there was a leader 0.09 to 0.17 s after its start, and payments resumed. The backlog of its 1 s away took about 6 s to clear, with waits of up to 3.1 s. |

### Slow nodes

A cell is p99 in ms, for each second from 2 s after the node became slow: the median, and the worst. The target is to be within 10 ms of p99 with that
node dead, and under 250 with slow syncs. On the virtual machines the generator did not hedge.

| | 4,000 a second on one machine, three tries | With it dead | 50,000 a second on virtual machines, one try | With it dead |
|---|--:|--:|--:|--:|
| The leader runs a tenth of the time | 9, 15 | 10, 14 | 39, 54 | 48, 48 |
| A follower does | 9, 13 | 10, 17 | 49, 52 | 37, 57 |
| A store does | 9, 18 | 9, 16 | 44, 54 | 45, 84 |
| A signer does | 9, 17 | 9, 15 | 61, 102 | 61, 69 |
| Syncs take 100 ms more at both followers | 185, 202 | | **583, 1,024** | |
| At the leader and a follower | 181, **420** | | 245, **578** | |

Those runs of slow syncs predate today's [flow control](rooms.md), which has not been timed on these machines. A leader whose machine was
given 60 ms of delay handed over after 1.2 to 1.3 s, in three tries at 5,000 a second.

### Saturation

Two banks shared six machines of 2 to 4 cores for ten minutes, one with its sequencers apart and one with them beside the stores and signers. Each was
offered 10,000 a second, which was about all that the machines could do: p99 was 1.3 and 0.9 s, and the first left 1% unanswered for over its
clients' 1 s of patience. Neither held an election. That build's followers each went by their own silences, not by the median. With the median, a bank on 8
cores of one machine was offered about twice what it could clear for 200 s, and held none.
