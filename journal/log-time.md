# Log time

[Measuring time by uptime](measured-time.md) has since replaced the rate limit described here.

## The problem

Epochs expire on log time, and archiving deletes records, so a wrong clock must not be able to move it.

## What was chosen

The leader appends the latest second that a quorum of voters' clocks have reached. With three that is the middle one, and
with one voter away it is the lower of two. So one clock that is ahead changes nothing, and one that is behind can only
hold time back, and only while another voter is down. Clocks travel in the hellos that sequencers send anyway.

Two clocks can be wrong together, as when they share a time server. So log time also runs at most ten times as fast as the
leader's steady clock. That rate is a judgement, not a measurement:

| Rate | 30 days of retries, with all clocks far ahead, last | Catching up after a day's outage takes |
|---|---|---|
| 2 | 15 days | a day |
| **10** | 3 days | under 3 hours |
| 60 | 12 hours | 24 minutes |

Lagging only delays rotation and locktimes, and running ahead destroys records, so we leaned slow. An alarm is raised when
a clock, or log time, is a minute from the agreed time. The allowance does not accumulate beyond a second, and a new
leader starts with none, so neither a pause nor a run of elections buys a jump.

The log grows about once a second even when the clocks stand still, because a signer may be waiting for a position that
was lost with a leader.

## What went wrong

The first version aged each peer's reading by the leader's steady clock, to make up for hellos being 250 ms apart. The
simulator, which also varies the rate of clocks, showed that a leader whose clock ran fast then moved log time past both
of its peers. Readings are now used as they came, and a hello goes out when the second turns.
