# operator-13: `status` calls a zone spare that alone reaches both others

**Found by** a tester of the operator's tools (a model).

**How it shows.** The link between the two following zones failed. `status` was green, and said that the bank would survive losing the leader's.
Stopping that zone stopped the bank.

**Cause.** It counted the voters that answer the operator and follow the leader. Nothing asked whether they hear each other.

**Fix.** A sequencer's status lists the voters of which it has had no sign for 2 s. A zone is no spare if one of the other two is on the other's list.

**What is left.** Links of stores, signers and gateways are not asked about. Each zone has its own of those, unless the plan gives it none.

**Test.** `two_zones_that_cannot_reach_each_other_are_no_spare`, in `crates/tallow/tests/operating/health.rs`.
