# Every real bank has an archive

## The problem

A restored disk looks like one that has only lost power. Without a witness outside the machines, no protocol can tell them apart, so
[a spent coin could clear again](bugs/kb-8-a-rollback-that-nobody-remembers.md), a lost melt could be paid twice, and deposit numbers could be given out again.
Release 0.6.0 let a real bank choose that with `archive = "none"`. And a bank with an archive had no bound on its lag unless its operator had found `at_risk`.

## Choices

| Question | Options | Choice |
|---|---|---|
| What refuses a plan without an archive? | Every command that reads it. Only those that create or change the bank on purpose. | `init`, `check`, `apply` and `upgrade`. An older bank must still start, be recovered, and replace a stolen key, so `bundles`, `rotate` and `revoke` work. No command takes a real bank's archive away. |
| Who raises the alarm? | The sequencers. `tallow status`. | `status`, and a rule in `deploy/alerts.yml`. Only the plan says that a bank is real: a sequencer's bundle from 0.6.0 does not, and those are the bundles that the alarm is for. |
| What is `at_risk` by default? | 0, an amount, or unlimited | None of them. At 0 [a payment takes 50 to 155 ms](at-risk.md#cost), an amount depends on the unit and the traffic, and unlimited bounds no loss. A new bank must say. An older plan without the line keeps its meaning. |

## Cost

An older bank without an archive must add one before `apply` will replace a machine.

Tests and benchmarks that need a bank without an archive now have `dev = true`. That changes only the default of `limits.outstanding`, the checks on the plan, and the `demo` field of `/v1/info`.

## Tests

`a_new_real_bank_needs_an_archive_and_must_say_what_is_at_risk`, `a_real_bank_without_an_archive_runs_with_an_alarm_until_it_gets_one_for_good`.
