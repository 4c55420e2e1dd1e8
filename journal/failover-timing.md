# Failover timing

The fixed times here were later replaced: see [cheap-elections.md](cheap-elections.md).

## The problem

Losing the leader may stall payments for 500 ms at most, yet a healthy cluster must hold no election, even when twelve
processes and a load generator saturate two cores. A short timeout serves the first and a long one the second.

## What was chosen

We never tick the Raft library. Its timeouts come from a generator that no seed replays, and it counts a stall of our own
as the leader's silence. The timers are ours, and none of them bears on safety.

- **Time counts only while the process runs.** A gap between turns counts for 75 ms at most. A follower that wakes from a
  long pause has heard 75 ms of silence, not seconds.
- **It takes both followers.** One stands after 300 to 350 ms of silence, in a trial election that changes no term. The
  other ignores it if it has heard from the leader within 220 ms.
- **A broken connection skips the wait.** A killed process closes its sockets, so both followers stand within 25 ms.
- **A tie is broken, not retried.** The better log, or else the higher id, goes first. Each node does this once for each
  lost leader; otherwise a candidate that can send but not receive would hold up the others for ever.
- **Heartbeats are answered without waiting for the disk**, which the library would do, and a leader applies what its two
  followers have synced without waiting for its own disk. If that goes on for a second it hands over.
- **A real election that fails doubles the time given to the next**, so slow disks cannot prevent one.

## What went wrong

The first version of the broken-connection rule took up to 356 ms in the rig, not 30. The dead leader's last heartbeat
arrived after the hint and restarted the timer. The two travel on different connections, so that can happen for real.
Messages in the 8 ms after a hint no longer count as signs of life.

## Results

The longest payment, timed from when it was due, on a `tallow dev` bank at 1,000 payments a second, while other work
held the 32-core machine at a load average of 80 to 140:

| Fault at the leader | Runs | Longest payment |
|---|---|---|
| `SIGKILL` | 5 | 42 to 68 ms |
| `SIGTERM` | 3 | 41 to 87 ms |
| `SIGSTOP` | 10 | 350 to 461 ms |

Two earlier pauses, at 2,000 a second over only 60 connections, gave 381 and **672 ms**. In the second the logs show a new
leader after 327 ms, and the generator was up to 631 ms late in sending, for want of a free connection. We did not find out
how the rest of the time divided between the generator and the bank.

With the whole bank and the generator on two cores, offered 30,000 payments a second and clearing 23,000 to 24,000, two
runs of 20 s held no election. An idle sequencer uses 5 to 8 ms of CPU a second.

**A miss.** A leader that can send but not receive keeps its followers loyal until it gives up, after 600 ms. In the rig
that gap is up to 941 ms. A shorter wait would let two briefly stalled followers depose a good leader.
