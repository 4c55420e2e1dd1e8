# The soak

## The question

Whether anything grows that should not, over many epochs and through faults. [Another entry](stores-measured-in-0.4.md#a-soak-measured) has the method and the figures,
which are of commit 8880f8b. A restart hides a leak, so one zone's nodes were never killed.

## What grows

- A store's disk grows by 9.1 bytes a payment, which is its tombstones.
- Half-way through, a store's memory looked like a leak: 137 MB had become 162 in a quarter of an hour, where tombstones explain
  under 2. It then stayed between 155 and 164. The engine itself counted 39 MB at the end, so most of it is probably the
  allocator's high-water mark.
- The other roles rise in steps when a fault makes a queue, and then stay level. Half an hour cannot rule out a leak of a few MB.

## What it found

The leader's disk was emptied at minute 25. The node came back, took a snapshot about 16 s old, and then needed 80 s to reach the
entries of the new term, after which it caught up on those 80 s within five. Meanwhile the bank had no voter to spare, and the new
leader's memory went from 108 MB to 580. The simulator and the fault runs had passed, since every answer was right.

The node synced 7 times a second during those 80 s, and hundreds of times after. So the sudden change was the clue: it came exactly
with the first entry of the leader's term. Heavy replication is spread over four connections, and the follower puts appends back in
order, but it did so only if its last entry was of the sender's term. That is untrue of any follower that catches up across an
election. Each append that overtook another was refused, and the leader sent its whole window again.

Now a follower also keeps early appends from a leader that has already added to its log. On one machine, with the leader emptied
under 20,000 payments a second and both builds running side by side:

| | Caught up after, in two runs | Longest payment |
|---|---|---|
| Before | 1.2 s, 3.6 s | 322 ms, 1,499 ms |
| After | 0.09 s, 0.66 s | 125 ms, 231 ms |

It has not been measured again across machines.

## Not explained

Of the 90 seconds with p99 over 50 ms, most had no fault near them. 26 fell on two of the 20 seconds of an epoch, where chance would
put 9, which suggests the stores' checkpoints or merges: every zone does them at the same moment, on the disk that also holds the
log. The sequencers' sync times, sampled each second, were too coarse to confirm it.

## A mistake

The first load generators were funded 70 s before their start time, in a bank whose coins expire within 60 s. They were started
again. The 216,000 sat that they left behind shows in the last audit as expired, to the sat.
