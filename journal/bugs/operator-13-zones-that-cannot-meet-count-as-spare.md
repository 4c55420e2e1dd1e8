# operator-13: `status` calls a zone spare that alone reaches both others

**Found by** a tester of the operator's tools (a model).

**How it shows.** The link between the two following zones failed. `status` was green, and said that the bank would survive losing the leader's.
Stopping that zone stopped the bank.

**Cause.** It counts the voters that answer the operator and follow the leader. Nothing asks whether they hear each other.

**It is open.** No fix has been tried.

**Test.** `two_zones_that_cannot_reach_each_other_are_no_spare`, in `crates/tallow/tests/operating/health.rs`, is marked as expected to fail. It runs
on real processes.
