# weft-1: a repeated recovery commits half of a tail

**Found by** a tester of the core (a model), by reading, and then shown on real processes.

**Steps.** Give each zone two stores. Pause one follower for 3 s, then the other, send 20 swaps, and cut the power. Recover without the old leader, and then start it.
Run `recover --accept-loss 0`, and kill that once both stores of the first zone have pooled the tail. Kill one of them, and run it again.

**How it showed.** Eight swaps had their outputs on record and their coins unspent. Restore signed the outputs, and each coin then cleared in another swap:
8,192 was made, with no disk lost. It was the same if the tail's sequencer died with the store.

**Cause.** Sources take every input before any output, but that order holds only while the sources stay the same. The store that was left kept its half, and was a source
again. The judge took a claim's own output for another spend's, and dropped the claim. Without the log, nothing judged that half at all.

**First fix.** A source saves the slots of the tails' records (`Bequest::tail_slots`). If no donor has taken some of those, `recover` does without the stores that have the rest,
as `--without` would. Other replicas become the sources, and the tail is judged again against committed records alone.

**Not chosen.** The judge could ignore an output that an interrupted run may have pooled. But an output names no spend, so that keeps claims which were refused for a shared one,
and it does nothing while the log is silent.

**Cost.** A store's note grows by up to four bytes for each record of a tail. If the log is silent too, its claims wait for it whole, within the loss that was accepted.

**What it left.** These were further cases of [loom-2](bobbin-4-an-abandoned-recovery-commits-a-tail.md), and each needs one more fault.

- The store is kept, half and all, if it has pooled committed records too, or if each of its peers has pooled that half as well.
  The last replica of a range is under [cleat-1](cleat-1-a-verdict-outlives-the-store-it-rests-on.md#the-last-replica-of-a-range).
- The run that replaces the store is interrupted as well. That comes from reading, and two tries on real processes did not show it.

A store that dies only after the second run has judged the tail is [cleat-1](cleat-1-a-verdict-outlives-the-store-it-rests-on.md).

**Fix.** With [adoption](../adopting-tails.md) no store takes a tail's records, so the first fix is gone, and so are the cases that it left.

**Test.** `a_kept_claim_is_adopted_whole_whatever_the_sources_hold_of_it`.
