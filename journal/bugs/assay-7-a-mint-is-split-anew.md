# assay-7: whoever carries a mint splits its sum anew

**Found by** a tester of the fix of [coffer-13](coffer-3-one-signature-two-requests.md) (a model).

**Symptom.** A locked mint of 2, 2, 2 and 4 also cleared as 1, 1, 4 and 4, with the same signature. That burns outputs whose locks name their amounts.

**Cause.** NUT-20's earlier message covers the quote and the outputs' points, but no amounts. Asking for the smallest outputs first fixed their order, but not their values.

**Fix.** That message counts only if the sum has no other split into so many outputs. There is another exactly if two equal outputs can be joined and a third halved, with a different result.

**A wrong guess.** We had held that this would refuse wallets that stock up on small coins. But cashu-ts, Nutshell and cdk, in the versions that we test, all sign the present message first.

**Cost.** An older wallet that asks for spare small coins in a locked mint gets 20008, and loses nothing. The fewest outputs always pass.

**Test.** `the_earlier_message_opens_a_mint_exactly_if_its_sum_has_one_split_into_so_many_outputs` in the signer tries every split of each sum up to 20.
