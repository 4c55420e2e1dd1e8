# Routing round a noisy machine

## The problem

A noisy neighbour freezes a virtual machine for 2 to 50 ms at a time. That is too short for any time-out, and both rules that leave a slow node missed it.

- Followers judged the leader by the **median** of 48 pings. A leader that is frozen for under half of the time has a normal median, so it kept the lead (tail-3).
- A read was copied when it had waited **twice the store's longest recent wait**, plus 10 ms. Where every store freezes, that is longer than any freeze.

All figures are from the simulator, at 600 payments a second with zones about 2 ms apart, where p99 is 14 to 15 ms without noise:
`tallow-sim 0..12 --load noisy-leader`, and likewise `noisy-sequencers` and `noisy-stores`. Each trial freezes one role, so it shows one change's own effect.
The rows were run at different commits, so their seeds drew different freezes, and the last row for stores watched for 3 s, not 6. **Neither change has been timed on real processes.**

## The leader

| Rule | Leader frozen for 25% | For 40 or 50% | p99 afterwards | All equally noisy |
|---|---|---|---|---|
| Median | Still leads after 10 s | The same | 49 to 71 ms | Not run |
| Mean less median, with a margin of 2 ms, in every round for 2 s | Hands over within 10 s in 3 seeds of 11 | After 3 to 5.5 s | 14 to 15 ms if it did | No move in 32 seeds of 30 s |
| **The same with 1.5 ms, in 64 more rounds than not** | Hands over in 6 seeds of 6, after 3.5 to 12 s | After 3 to 4.5 s | 14 to 15 ms | No move in 24 seeds of 20 s |

A prototype compared plain means, and complained at twice the other follower's. On real processes it cut p99 from 68 to 28 ms. We did not keep that rule, for two reasons that we did not measure.
A mean includes distance, so the same freezes would count for less the farther apart the zones are. And a leader's mean rises with its work, which another leader would have too.
The gap between mean and median has no distance in it, nor a steady queue. A leader is allowed three times a follower's gap, as it is for long turns.

One freeze of 240 ms adds over 20 ms to the mean for as long as it is among the samples, which is why the gap must last for longer than they do. Asking for it in *every* round was
our wrong guess: at 25% the gap is about 3 ms and wanders by 1, so the count kept starting again. If the gap does follow the lead, the [rest](cheap-elections.md#a-slow-leader) ends the matter after one hand-over.

## The stores

A signer keeps each store's median round trip. A store that is silent for that and 3 ms is *frozen*: new reads go to another replica, and those that it holds are copied.

| Rule | p99 with every store frozen for 10% | For 25% |
|---|--:|--:|
| Late at twice the longest wait | 30 to 35 ms | 46 to 53 ms |
| Frozen after 3 ms, only if that store has lately been slow | 26 to 29 | 20 to 33 |
| **Frozen after 3 ms, if any store has lately frozen** | 16 to 24 | 18 to 26 |

The second row gains little at 10%, because a signer moves to the store with the cleanest past, whose next freeze is then its first.

Three things keep copies from feeding an overload:

- Eight look-ups earn one early copy, and 2,048 copies can be saved up. Lifting that limit changed no figure of the second row.
- No store counts as frozen for 50 ms after a payment has found no room at any replica.
- A copy needs room in its store's window, as before.

The second took four tries, against two model tests: stores that freeze by turns, and a sudden load that must cause no copy at all.

| Sign of load | Failed because |
|---|---|
| The store's window is in its "full" state | A store that wakes from a freeze reports a queue, which that state remembers for most of a second. A read waited 41 ms. |
| The store's last reply told of a queue | 3.9% of a sudden load was copied. |
| Any store's did, and only a long silence counts as a freeze | 2.9% was. A saturated store gets one large read at a time, so it has no queue and is silent for 20 ms. The queue is at the signer. |

## What is left

- A leader that is frozen for 10% of the time adds about 1.3 ms to its mean, which is under the margin, so it will usually stay. With a zone down, any leader stays.
- A busy leader on quiet machines might have a gap of over 1.5 ms, and would then hand over once. The simulator's trials do not settle that for real machines.
- A caught read still costs a round trip, 3 ms and a second round trip, which is most of what remains above the quiet p99.
- After a restart, a signer's rooms and windows still start at their least.
