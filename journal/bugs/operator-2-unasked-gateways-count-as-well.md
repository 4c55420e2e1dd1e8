# operator-2: `status` is green while every gateway is dead

**Found by** a tester of the operator's tools (a model).

**How it shows.** The gateways were replaced, and then died. An operator whose `bank.toml` was older got exit status 0, and was told that any zone
could be lost.

**Cause.** `status` probes only the gateways in the local plan. Any other is `Health::Unasked`, which counts as working.

**It is open.** No fix has been tried.

**Test.** `gateways_that_an_old_plan_does_not_name_do_not_count_as_working`, in `crates/tallow/tests/operating/health.rs`, is marked as expected to
fail. It runs on real processes, and checks that the current plan does show the fault.
