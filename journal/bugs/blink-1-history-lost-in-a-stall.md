# blink-1: in a stall of every disk, status says for a moment that history is lost

**Open.** An outside test saw it once, on real processes near d0bce9f9. One slow follower did not repeat it.

**How it shows.** All nodes shared a disk whose syncs took about 6 s, with `at_risk = 0`. A follower was killed and started again. One `tallow status`, 6 s later, gave "history lost (start any node that is down, or run `tallow recover`)".
The next, 4 s after that, did not. Nothing was lost. For about 10 s before, `/ready` gave 200 while no payment cleared within 5 s.

**Cause.** By reading, and not shown: the follower had heard of a commit that its log lacked, and had no report yet from the stalled peers that held it. `status` repeats any one sequencer's "history lost", even if another holds the entry.
A signer is ready while it hears from a leader, whether or not that commits.
