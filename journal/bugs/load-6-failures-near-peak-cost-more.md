# load-6: near peak, a failure costs more than is promised

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/faults.py` at 50,000 payments a second, a deaf or paused leading zone held payments for 0.56 to 1.1 s. Syncs of 100 ms
gave a p99 of 1 s for a few seconds, against a target of 250 ms.

**Cause.** With slow syncs the gateways' windows must grow eightfold, and grow slowly near their limit. After a failure, the backlog drains only as
fast as the spare capacity allows. [The entry on failures at peak](../failures-at-peak.md) has what was tried.

**Fix, for slow syncs.** A window rose by the root of its headroom, which at 190 ms of 250 is 15% a round trip. That caution is for a queue that the last rise may have filled. If the last rise left the round trip
within 2% of what it was, and the window has not had to shrink for 5 s, the next now takes the whole headroom. An idle window is no larger than before, so a storm gets no further than it did, which is what sank the earlier tries.

At first we had no such 5 s. In `tallow-sim 0..420 --load` starved sequencers then cleared about 94% of their best, against 96, and eight trials missed a bound, against seven. Real starved signers cleared 97, 89 and 86% at
three times the load, where an earlier day gave 97 to 99. A noisy round trip is often flat by chance. We did not show that this was the cause, and did not time real signers again. But a lasting overload keeps a window shrinking, so it now gets the old rule.

**Cost.** None is known. But signers that are themselves near their limit get no help.

**Test.** `slow_syncs_near_peak_leave_p99_under_a_quarter_of_a_second`, in `crates/gateway/tests/gateway/slow_commits.rs`. On that scripted gateway p99 in the third second fell from 377 ms to 191, with commits of 190.
We have not run `bench/faults.py` since, for want of a machine that clears 50,000 a second.

**The failovers are open.** No fix was tried. They need real machines near their peak, and have no sure test.
