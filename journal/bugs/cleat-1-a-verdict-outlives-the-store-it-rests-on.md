# cleat-1: a verdict outlives the store that it rests on

**Found by** a tester of the fix for [weft-1](weft-1-a-repeated-recovery-commits-half-a-tail.md) (a model). That fix's author had named the case from reading.

**Steps.** Follow weft-1's, but kill the store during the second `recover`, about 0.2 s after the sequencers log "leaving Raft". Pausing a store of another zone just before widens that moment to 3 s.

**How it showed.** In four runs of four, some of the 20 swaps were left in halves. In one, 4 coins were honoured twice, and 8 were spent with nothing to restore. No disk was lost,
the tail's log answered throughout, and the store's return mended nothing.

**Cause.** A verdict leaves out the claims whose records the sources have already. When such a source fell silent, another replica took its place under the same verdict, and got none of them.

**Fix.** An attempt notes which stores had pooled tails when it began to judge. If one of them is no longer a donor, the attempt is void, and the next does what weft-1's fix does.

**Not chosen.** A verdict could keep every claim, needed or not. But then each recovery would pool tails that its sources hold already.

**Cost.** In that case the recovery fences and judges once more, which takes a few seconds.

**Test.** `the_tails_are_judged_again_if_a_store_with_part_of_one_dies_after_the_verdict`.
