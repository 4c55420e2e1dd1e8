# shop-2: forged coins of a frozen keyset were kept

**Found by** a tester of a shop's day (a model). Release 0.3.0 has it too.

**How it showed.** After `rotate seed` and a freeze of the old keyset, a made-up token of that keyset kept the honest one from paying an invoice. Twenty large ones made `state.json` 9.5 MB.

**Cause.** The bank answers "frozen" before it looks at a coin, so the swap never ends. The wallet let in coins that it knew to be frozen.

**Fix.** It now only [asks whether they are spent](lane-2-a-spent-token-in-a-freeze.md). If not, it gives 4, and keeps no swap. Asking for the coins' proofs was not enough, since a keyset is frozen when its keys are stolen. A token that came before the freeze still holds
its invoice, as it must: its swap may commit after a thaw.

**Cost.** An honest frozen token must be given again after the thaw. `balance` no longer collects it.

**Test.** `a_token_of_a_frozen_keyset_is_not_kept_and_holds_up_no_invoice`.
