# operator-2: `status` was green with every gateway dead

**Found by** a tester of the operator's tools (a model), who ran it from a folder whose `bank.toml` was from before the gateways were replaced.

**Cause.** Only the plan has a gateway's metrics port, so one that it does not name was not asked. That counted as working.

**Fix.** A gateway that could not be asked raises an alarm that names the plan, and counts for nothing in whether a payment could clear.

**Cost.** `status` exits with 1 from a plan that lacks a listed gateway, as it does while `apply` is removing one.

**Test.** `gateways_that_an_old_plan_does_not_name_do_not_count_as_working`, in `crates/tallow/tests/operating/health.rs`.
