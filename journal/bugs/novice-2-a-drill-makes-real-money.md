# novice-2: a restore drill's coins were real money at the live bank

**Found by** a tester who followed the manual (a model).

**How it showed.** A drill's bank issued 100 as a test. The real bank took that token and paid it out, and its only depositor's withdrawal then got a 503.

**Cause.** A drill's signers have the real seeds, and a coin is checked by its signature alone.

**Fix.** `recover --drill` begins the generation with a pause of every claim, which no command ends. It refuses the archive that the log itself names, which a drill would take over.
Without the flag, a restore is paused all the same until `resume payments`, and its report says not to resume a drill.

| Option | Verdict |
|---|---|
| Sign under a throw-away seed | It could rehearse payments. But the signers keep the real seeds for retries, so every path to a signature would need a second rule. |
| Take any copy of the bucket for a drill | A real restore from a replica would then have to be done twice, which takes days. |
| **Record nothing** | Chosen. |

**Cost.** A drill cannot test a new payment.

**Tests.** `a_drill_stays_one_until_its_archive_is_restored_for_real` and `a_drill_answers_retries_and_signs_no_new_coin_whatever_its_operator_does`.
