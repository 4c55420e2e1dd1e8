# Cheap elections, and leaving a slow leader

## The problem

No single failure should delay a payment by more than 150 ms. A paused or cut-off leader cost 400 ms or more, and one that could send but
not receive 950. A leader with 60 ms of delay kept the lead, and the median payment took 137 ms.

The obvious cure is a time-out of 60 to 75 ms, and on loopback that worked. But healthy virtual machines fall silent too:

| Sequencers, under load | Watched | A follower's longest silence in each run, ms | The leader's longest, from both followers |
|---|---|---|---|
| Beside a store | 200 s | 36, 64, 101, 131, 150 | 162 |
| Alone, with 4 to 7 GiB of old page cache | 65 s | 54, 73 | 57 |
| Alone, with none | 107 s | 23, 40, 44 | 62 |

No one figure suits both layouts, and an operator should not have to choose.

## The time-out follows the silences

It is twice the longest silence that a leader has lately come back from, plus 10 ms, which is the bank's one rule for "late". That
silence counts half as much every 30 s. The floor is 90 ms, and the ceiling 240.

- **A silence over the ceiling is a fault, and is not counted.** Otherwise each outage would slow the next failover.
- **A deposed leader's silence still counts** when it speaks again, so a needless election is not repeated.
- **A process that was itself stalled gives the leader the ceiling** for a moment. When a whole host stalls, whoever wakes first would
  otherwise depose the leader. The old test of that case passes unchanged.

## A deaf leader is a silent one

| Option | Trouble |
|---|---|
| It steps down after a time-out | The followers then wait a second time-out. |
| It tells its best follower to stand | It cannot know which is best. With a zone down, each hiccup of the one follower would cost an election that cannot help. |
| **Each heartbeat says how long it has heard no quorum** | None found. |

Followers date the leader's last sign of life back by that much, so one timer serves all three faults, and it still takes both followers
to depose it. Past the time-out they ignore its appends, which would call the election off. They still answer its heartbeats, so a leader
that hears again carries on in the same term.

In the sequencers' own simulation, the worst of 200 runs until another leader's first commit:

| The leader is | Before | Now |
|---|--:|--:|
| Paused or cut off | About 350 ms | 107 ms |
| Deaf | 941 ms | 107 ms |
| Killed | Under 40 ms | 34 ms |

## What else an election cost

- A new leader's table of recent writes was 32 MiB of untouched pages, which held its first claims up for up to 85 ms. Every sequencer now
  keeps one ready. We did not reuse the last term's, since positions can go back between terms.
- A new leader sends back claims that were read before its first entry, so stores must get that entry at once. They waited 150 ms for a
  silent source, and now wait 75. A needless switch costs a store one message.

## A slow leader

A leader cannot tell whether it is slow or its followers are, and a fixed limit would fire whenever all are busy. So each follower pings
both peers. If both find the median of the leader's last 48 round trips late beside the other's, it hands over. Answers go back over the
connection that the ping came on, so they wait behind no appends.

Overload follows the lead, and would send it round for ever. The first design rested for 10 s after a hand-over, doubling each time. That
still flaps, only more slowly, and it ignores a second slow leader for minutes. The second had a follower that had complained keep
quiet until it saw a prompt leader. With the simulator's sequencers starved of processor time, the lead still moved two to four times in
20 s, since every dip in the load looked like a prompt leader. What tells the cases apart is the old leader. If it stays slow as a follower,
the hand-over was right, and the rule is ready again at once. If not, the rule rests for a minute, and then until a leader is prompt.

Stores use the same rule on the answers to their probes, and leave a slow sequencer in their own zone.

## What went wrong

Every simulated case passed, and the first run of real processes took 287 and 375 ms for a cut-off and a deaf leader. The time-out had gone
to its ceiling after the *previous* fault. A leader that woke from a long pause sent a last heartbeat, and then said nothing while its
connections were made again. We counted that as a healthy leader's silence. A deposed leader's first word now ends its silence.

On virtual machines at 5,000 payments a second, the slowest payment took 121 ms for a paused leader in the median of ten tries, against 468 in
0.2.0. A paused zone took 133, and at worst 190, or 201 as it woke. [Ten times that rate](failures-at-peak.md) was another matter.
