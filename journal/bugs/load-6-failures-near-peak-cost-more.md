# load-6: near peak, a failure costs more than is promised

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/faults.py` at 50,000 payments a second, a deaf or paused leading zone held payments for 0.56 to 1.1 s. Syncs of 100 ms
gave a p99 of 1 s for a few seconds, against a target of 250 ms.

**Cause.** With slow syncs the gateways' windows must grow eightfold, and grow slowly near their limit. After a failure, the backlog drains only as
fast as the spare capacity allows. [The entry on failures at peak](../failures-at-peak.md) has what was tried.

**It is open.**

**Test.** `slow_syncs_near_peak_leave_p99_under_a_quarter_of_a_second`, in `crates/gateway/tests/gateway/slow_commits.rs`, is marked as expected to
fail. It shows the windows' part, on a scripted gateway: p99 is 377 ms in the third second. The failovers need real machines near their peak, and have
no sure test.
