# operator-14: `rotate certificates` went on past running nodes whose metrics were out of reach

**Found by** a tester of the operator's tools (a model). All three steps were taken, with a warning, and a zone was cut off.

**Cause.** A node whose metrics did not answer was taken to be down.

**Fix.** If its own port takes connections, it is running, and the step is refused. The vault's check already judged sequencers so.

**Cost.** A paused node holds up a rotation until it is woken or killed. A machine that the operator cannot reach at all still counts as down.

**Test.** `a_step_waits_for_running_nodes_whose_metrics_are_out_of_reach`, in `crates/tallow/tests/operating/rotations.rs`.
