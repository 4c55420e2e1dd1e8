# quake-2: a third history hides a displaced spend

**Found by** a tester of recovery (a model). Random stories on real processes counted one coin too often, and the refusal followed from reading why. Release 0.6.0 has the same rule. Both are fixed, but for what that release pooled.

**Steps.** Spend one coin in each of three histories. Have the second pool the first, and the third pool a store of the second. Retry the three swaps.

**How it showed.** The first got 11001, though it had been answered and its outputs were on record. A wallet would drop those outputs, and find them only by a restore.

**Cause.** Pooling left one stand-in, under a hash of the coin and both spends. A retry looked for it by its own spend and the coin's present holder. After the second pooling that was another spend.

**Fix.** Pooling also writes a note under the coin and the displaced spend alone. Later poolings copy it like any record. The first stand-in stays, since it counts a coin once whichever of two spends holds it.

| Option | Verdict |
|---|---|
| Take outputs that have the spend's tag for proof | A tag can be forged. |
| Only the note | It would count a coin twice when two spends change places, and old stores have only the pair. |

**Test.** `a_displaced_spend_is_known_whichever_spend_holds_its_coin`.

## The count

`honoured_twice` added up the stand-ins, of which there was one for each pair of spends that had met. Three spends of one coin make three pairs, though only two are too many.

Pooling now writes one output for each spend and one input for the coin. Their difference is right for any number of spends, in any order of recoveries, since it depends only on the set of records. The output for a spend took the note's place.

| Option | Verdict |
|---|---|
| Write a pair only if one of its spends is new to this store | Two stores can each be right, and their union still has all three pairs. |
| Stop writing pairs | A coin that 0.6.0 had counted would count again when its rival was pooled again. So each new pair comes with an input that cancels it. |

**Tests.** `a_coin_counts_once_for_each_spend_after_its_first_in_any_order_of_recoveries` and `a_coin_that_release_0_6_counted_is_not_counted_again_when_its_rival_is_pooled_again`.

## What is left

It is open, and needs two spends of a coin that release 0.6.0 pooled, and then a third history that holds the same coin. That release left only a hash of the two spends' ids.
If the displaced spend's own store is not pooled again, nothing names that spend, and its retry gets 11001. If it is, `honoured_twice` can count the coin once too often.

A fix would file each coin's spends as kin, so that a retry could list them and try each pair. That is a second search in the signer, and was not built.
The test is `a_spend_that_release_0_6_displaced_is_known_when_a_third_holds_its_coin`, which is expected to fail.
