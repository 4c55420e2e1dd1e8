# cleat-1: a verdict outlives the store that it rests on

**Found by** a tester of the fix for [weft-1](weft-1-a-repeated-recovery-commits-half-a-tail.md) (a model). That fix's author had named the case from reading.

**Steps.** Follow weft-1's, but kill the store during the second `recover`, about 0.2 s after the sequencers log "leaving Raft". Pausing a store of another zone just before widens that moment to 3 s.

**How it showed.** In four runs of four, some of the 20 swaps were left in halves. In one, 4 coins were honoured twice, and 8 were spent with nothing to restore. No disk was lost,
the tail's log answered throughout, and the store's return mended nothing.

**Cause.** A verdict leaves out the claims whose records the sources have already. When such a source fell silent, another replica took its place under the same verdict, and got none of them.

**First fix.** An attempt notes which stores had pooled tails when it began to judge. If one of them is no longer a donor, the attempt is void, and the next does what weft-1's fix does.

**Not chosen.** A verdict could keep every claim, needed or not. But then each recovery would pool tails that its sources hold already.

**Cost.** In that case the recovery fences and judges once more, which takes a few seconds.

## The last replica of a range

**Found by** the same tester.

**Steps.** Follow weft-1's, and also kill both peers of the store that is left.

**How it showed.** In two runs of two, coins stayed unspent with their outputs on record: 6 of 20, and 4 of 20. No disk was lost, and the stores' return mended nothing.

**Cause.** weft-1's fix does without a store that has half of a tail only if other replicas can stand in for it. The last replica stayed a source, half and all.

**First fix.** `recover` refuses, and names the silent stores. On real processes, all 20 swaps were whole once the store with the other half was back, and also once a peer was.
weft-1's test had required the last replica to be a source at once. The new test requires that only after the silent stores are given up.

**Not chosen.** Completing the tail from its log has the flaws that weft-1 lists: an output names no spend, and the log may be silent.

**Cost.** The bank stays stopped until one of those stores is back, or the operator gives up every silent store. A store's note does not say whether it has taken outputs yet,
so a run that was interrupted among the inputs can cause a needless refusal.

**What it left.** If the silent stores come back empty, or `--without` gives them up, the half is committed. With `--without`, 6 of 20 coins were honoured twice on real processes.
The refusal warns of that, but nothing warns of empty disks before the recovery. A store could take a tail's records back out, but that was not tried.

## The fix of both

With [adoption](../adopting-tails.md) no store takes a tail's records, and a verdict keeps every claim whole, needed or not. The refusal is gone.
On real processes 0.6.0 left 10, 10 and 11 of 20 swaps in halves when the other stores came back empty. Now it is none.

**Test.** `an_adopted_claim_stays_whole_when_the_stores_come_back_empty`.
