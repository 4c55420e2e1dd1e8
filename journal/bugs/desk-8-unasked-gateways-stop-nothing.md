# desk-8: `status` said that no payment could clear, of gateways that it had not asked

- **Found by** a tester of the operator's tools (a model), on real processes. The fix of operator-2 caused it.
- **How it showed.** With a `bank.toml` from before the gateways were replaced, a working bank had "NO PAYMENT COULD CLEAR: no working gateway".
- **Cause.** A gateway that was not asked counted as dead, for a stoppage as for a spare.
- **Fix.** It is still no spare, and still raises its alarm, so the status is 1. It is no longer a stoppage.
- **Cost.** None.
- **Test.** `gateways_that_an_old_plan_does_not_name_do_not_count_as_working` now checks both.
