# quake-2: a third history hides a displaced spend

**Found by** a tester of recovery (a model). Random stories on real processes counted one coin too often, and the refusal followed from reading why. Release 0.6.0 has the same rule. The refusal is fixed.

**Steps.** Spend one coin in each of three histories. Have the second pool the first, and the third pool a store of the second. Retry the three swaps.

**How it showed.** The first got 11001, though it had been answered and its outputs were on record. A wallet would drop those outputs, and find them only by a restore.

**Cause.** Pooling left one stand-in, under a hash of the coin and both spends. A retry looked for it by its own spend and the coin's present holder. After the second pooling that was another spend.

**Fix.** Pooling also writes a note under the coin and the displaced spend alone. Later poolings copy it like any record. The first stand-in stays, since it counts a coin once whichever of two spends holds it.

| Option | Verdict |
|---|---|
| Take outputs that have the spend's tag for proof | A tag can be forged. |
| Only the note | It would count a coin twice when two spends change places, and old stores have only the pair. |

**What is left.** A spend that release 0.6.0 displaced has no note. And `honoured_twice` counts pairs, so three spends of one coin can count three times and not twice. `deficit` is not affected.

**Test.** `a_displaced_spend_is_known_whichever_spend_holds_its_coin`.

**No test yet** for what is left.
