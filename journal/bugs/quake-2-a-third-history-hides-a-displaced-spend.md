# quake-2: a third history hides a displaced spend

**Found by** a tester of recovery (a model). Random stories on real processes counted one coin too often, and the refusal followed from reading why. Release 0.6.0 has the same rule. Both are fixed, but for coins of which that release itself pooled three spends.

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

## Two spends that release 0.6.0 pooled

That release left only a hash of the two spends' ids, A and B. Once a third spend held the coin, nothing named B, so the retry of A could not compute that hash and got 11001.
If A's own store was pooled again, A met only the new holder. The old output then had no input to cancel it, and `honoured_twice` counted the coin once too often.

**The rule now is that a coin's spends can be listed.** Each spend's output has the spend's id as its witness, and one coin's outputs are kin. So no record was added, and no sum changed.

- A signer that finds no stand-in for the holder lists the coin's spends, and tries the hash with each.
- A pooling that has written such an output then writes the stand-ins for every two spends of a coin, whether or not they have met.

| Option | Verdict |
|---|---|
| Answer 200 if every output is on record | A wallet that reused its outputs would get 200 for a coin that it never got. |
| Give 503 in that case | It would never end. It is now the answer where no record can tell. |
| A separate note for each spend | It would add records that the audit and the simulator's judge must learn to pass over. |
| Ask for the list in the first read | A slot that is damaged in every replica cannot list, and would stop answering the retries that it answers now. |

**Cost.** In a bank that has had a recovery, refusing a spent coin takes a third read. Other spends and retries make none.

**Tests.** `each_displaced_spend_gets_its_first_answer_and_a_new_one_is_refused`, `a_store_that_is_behind_hides_no_displaced_spend`,
`a_spend_that_release_0_6_displaced_is_known_when_a_third_holds_its_coin` and `a_coin_that_release_0_6_counted_is_counted_alike_in_any_order_of_later_recoveries`. No test in this repository pools these on real processes.

## The limit: three spends that release 0.6.0 pooled

Let that release pool A into B, and then both into C, and let the stores of A and B be gone. What is left is the coin under C, and the hashes of (A, B) and of (B, C). B's id is nowhere.
The first history also swapped a second coin of that value. In a second run, its two swaps had each other's outputs. A now arrives. It needs 200 in the first run and 11001 in the second.
The records differ only in hashes. Telling whether the first covers A means finding B, which is a preimage of SHA-256, and [the promises](../../docs/promises.md#under-all-of-them) assume that nobody can.

The count has the same limit. The hashes of (A, B) and (A, C) show three spends, and those of (A, B) and (D, C) show four. Without A's id they look alike.

So the bank gives a 503, and no refusal, if a request's coin is taken and its outputs are on record without a tag. `a_spend_whose_stand_in_cannot_be_found_is_not_refused` shows that.
The retry is answered once B's store is pooled again, and a restore gives A's outputs in any case.
Its test is `the_first_of_three_spends_that_release_0_6_pooled_is_known`, which is expected to fail.

**A second model tried to beat this proof, by reading, and could not.** It tried to rebuild B's id from the records of B's outputs, but their keys are hashes, and 0.6.0 wrote no tags.
The proof needs B to be a swap whose every coin was displaced, and whose sender never retries. Otherwise B's id is in a melt's records, on another of its coins or in its retry, and a scan of every spend id could find it. The bank makes no such search.
