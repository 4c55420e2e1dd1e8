# example-1: the example plan lets a lost region take any amount

**Found by** a tester, a model, who took a bank to production by the manual of 0.7.0.

**How it showed.** `tallow example` wrote `at_risk = "unlimited"`, which met `init`'s demand for a choice. After a restore of that bank, a customer took back a paid sale while `audit` passed.
With the bucket dead for 8 s before the region was lost, 2,270 confirmed swaps were gone. At `at_risk = 0` none was.

**Cause.** The example chose speed for the operator. A plan from before 0.7.0 that stated nothing stayed unlimited too.

**Fix.** Both examples write `at_risk = 0`. `init`, `check`, `apply` and `upgrade` share one function, `Plan::demand_choices`, which refuses a real bank's plan that states none.
Such a bank still starts, and can be recovered.

**Cost.** By that tester's runs, the median payment waits 27 ms with a bucket on the same machine and 134 ms with one 20 ms away, against 5 ms. Payments stop while the bucket is down.

**Tests.** `the_example_plans_lose_nothing_with_their_region`, and `a_real_bank_without_an_archive_runs_with_an_alarm_until_it_gets_one_for_good`.

## The load generator's money

The same tester ran `tallow load run --dir` on that bank, and 306,860 stayed outstanding (part of novice-3). The generator funds itself with the treasury's key, and nobody collects its coins.
It now refuses a plan without `dev = true`, unless it is given `--real-money`. Refusing outright was the other choice, but an operator must be able to load a new bank before it opens. The second test above shows both.
