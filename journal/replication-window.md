# A window for replication

## The problem

On virtual machines in three zones, at 35,000 five-coin payments a second, a follower that was paused for 3 s never caught up in one
try of five. One fell 43,000 entries behind, and the next pause of another node stopped the bank. In four tries of eight the waking
follower cost the leader its seat.

A trace showed why. raft-rs answers every heartbeat's reply with an append of up to 256 KB, past a full window or a pending probe. That is
its way of retrying, and it is harmless at ten heartbeats a second. But each read barrier is a heartbeat, so status polls brought 600 to
700 replies a second, and a follower that woke answered thousands at once. Single turns of the leader took up to 990 ms.

Appends were also spread over four connections and put back in order at the follower. Its buffer of 256 early appends overflowed, evicted
the lowest, which was needed next, and never emptied. The follower gained 200 to 340 entries a second while the leader sent it 120 MB/s.

## Options

The first five rows are a prototype's. The simulated links carry 160 MB/s a connection, and stall for 200 ms once in 30 MB.

| Design | On machines | Simulated: still behind after 6 s |
|---|---|---|
| As released | Stuck in 1 of 5 | 12 of 30, and none without barriers |
| Evict the farthest early append | Caught up in 3 of 3, the worst in 1,690 ms; the leader was deposed in 2 | 1 of 30 |
| One connection, nothing else changed | Not run | 16 of 30 |
| Replies do not open the window | 6 of 6, in 410 to 780 ms | None; median 420 ms, worst 1,370 |
| That, on one connection | 6 of 6, in 390 to 1,140 ms | None; median 510, worst 1,360 |
| **One connection, a window in bytes, and no reply reaches the library** | See [the manual](../docs/sequencers.md#failures) | None of 12; median 671, worst 886 |

In the last row a catch-up takes 245 ms, the connection's speed, and 200 more for each stall that it meets.

## What was chosen

**The library never sees a heartbeat's reply.** The prototype hid the follower's state from it for the length of one call. But all that we
needed from replies was the read barrier, and that is one line: the highest round that a quorum has answered in this term. So we count
rounds ourselves, and the trick is gone.

**The window counts bytes.** The library's counts appends, and we make one for each turn, 3,000 a second. Its 64 were used up 21 ms into a
sync of 100 ms, and entries then waited at the leader for a third sync. The library now has a window of one, and we ask for each further
append at the end of a turn, up to 8 MiB. Entries of one turn also share an append.

**Nothing is resent on a guess.** After 100 ms without progress a follower gets one more append. If something was lost, it refuses that
one and the leader goes back. If its disk is only slow, the cost is one append.

We did not take replication away from the library altogether. It would have been about as much code, but the library's search for the
point where two logs meet is well tested, and ours would not be.

**The lanes are deleted.** One connection between these machines carried 160 MiB/s, which is 2.2 million one-coin claims a second, and the
aim is one million. `ledger-bench` between machines in three zones then committed 1,020,000 a second in three runs of three. Its p99 was 27 to
73 ms, where four connections once gave 8.5, but on machines with twice the cores or more. We did not run the two side by side.

## A miss: slow syncs

With syncs of 100 ms on two sequencers the window lets a commit take two syncs at most, and the simulator's p99 is 162 to 210 ms. Real
processes at 50,000 five-coin claims a second had a median of about 150 ms, against 201 before, but p99 of 407 to 572, against 566 in one
run before. The simulators charge a write one delay, and a write that begins a new log file makes three syncs in a row. At that rate it
happens every 1.7 s, so we suspected that as the cause. [It was](failures-at-peak.md#slow-syncs), and a roll now takes one.

## What went wrong

The sequencer's own tests all passed, and 2 simulator seeds in 100 stuck. The library sends no snapshot to a follower that it does not
think active, and a heartbeat's reply was what made it think so. A follower whose next entry had been trimmed was sent nothing, so it
acknowledged nothing. That was one assumption too many to keep in our heads. All use of the library is now in `group/library`, whose
field is private, its version is pinned, and each assumption has a test.
