# operator-14: `rotate certificates` goes on without a running machine

**Found by** a tester of the operator's tools (a model).

**How it shows.** The operator could not reach one machine's metrics ports, and the bundles were not copied to it. All three steps warned and exited
with 0, and that zone was cut off until they were.

**Cause.** A node whose metrics do not answer is taken to be down. Neither the log nor its own port is asked.

**It is open.** No fix has been tried.

**Test.** `a_step_waits_for_running_nodes_whose_metrics_are_out_of_reach`, in `crates/tallow/tests/operating/rotations.rs`, is marked as expected to
fail. It runs on real processes.
