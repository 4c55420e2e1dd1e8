# risk-1: a new bank ignored its plan's `at_risk`

- **Found by** the feature's author (a model), by reading. No release has it.
- **How it showed.** A bank that was created with `at_risk = 0` cleared payments with its bucket away, and would have lost them with its region.
- **Cause.** Only `tallow apply` put the limit in the log.
- **Fix.** Bundles carry the limit. A leader whose log has no spend and names no archive appends it before any claim. An older bank never takes it from a bundle, since a mistyped bucket would then stop its payments.
- **Cost.** A new bank with a limit does not start until its bucket works.
- **Test.** `a_new_bank_keeps_to_the_limit_in_its_plan`.
