# relic-6, kb-28: `dev = true` turned a real bank into one for trials

**Found by** a tester of the admitted faults (a model).

**How it showed.** `apply` took the line without a word. Gateways then called the money a demo, and `load flood` issued and melted it.

**Cause.** Only the plan said which kind of bank it was.

**Fix.** The roster records that bundles have been written without `dev`, and every command that opens the vault then refuses it. `changes` also lists
recoveries now, which was the rest of kb-28.

That left the flood, which opens no vault. It now asks a gateway whether the bank is a demo.

**Cost.** A folder of 0.5.0 gains that record only at its first `apply`, `bundles` or `rotate`.

**Test.** `a_real_bank_never_becomes_one_for_trials` and `a_flood_asks_the_bank_whether_it_is_one_for_trials`
