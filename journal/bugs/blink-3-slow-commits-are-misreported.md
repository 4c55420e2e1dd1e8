# blink-3: nodes and commands misreport a bank whose syncs take seconds

**The first part is fixed, and the rest is open.** This is what [blink-1](blink-1-history-lost-in-a-stall.md) and [blink-2](blink-2-no-leader-while-commits-lag.md) left. Nothing is lost, and each ends by itself.

- **A restarting sequencer said "history lost"** until its peers had synced its incarnation and reported their logs. While any voter has not reported, it now says
  that it waits for that one. It stays out just as before, so the only cost is that a true loss is named later if a voter is down.
  Test: `a_follower_that_restarts_beside_slow_disks_calls_no_history_lost`.
- **`/ready` gave 200 for about 10 s** while no payment cleared within 5 s. A signer is ready while it hears from a leader, whether or not that commits. The leader now [says when it has committed nothing for 5 s](annal-1-gateways-stay-ready-while-the-archive-stops-payments.md), which was not tried with such syncs.
- **Other commands say "waiting for a leader"** while they wait for one to commit what its log held.
- **With syncs of 6 s, `status` says "no working signer" or "no working gateway"** in most looks, since their readiness comes and goes, though `tallow issue` clears in 18 s.

By reading, the last has this cause if the signers' disks are slow too. A signer answers nothing once a write of its marks has taken 2 s, since it would forget what it met. So it does stop for much of each sync, and its own row in `status` says so.
No fix was tried for that.

**No sure test:** it depends on timing.
