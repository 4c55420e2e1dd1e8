# field-22: `spendable = "24m"` made coins last 24 minutes

**Found by** a tester, a model, in 0.7.0.

**How it showed.** `check` and `init` took `"24m"` for minutes and `"10M"` for months, though the manual lists neither unit.

**Cause.** The parser keeps both units for released plans and for commands.

**Fix.** `init`, `check`, `apply` and `upgrade` refuse a lone `m` or `M` in a real bank's plan, and ask for `min` or `months`. Other commands read such a plan as before, so that its bank still starts and recovers.

**Test.** `a_new_real_bank_needs_an_archive_and_must_say_what_is_at_risk`.
