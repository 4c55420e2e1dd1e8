# darn-1, darn-2: a restore strands the keysets of recoveries that nobody remembers

**Found by** the chaos scenario `rival-generation`, with seed 2443067148. darn-2 is what the first fix left.

**Symptom.** "798 spent coins are missing from the census". A bank accepted two losses, and was then restored, with `admin/`, from before both. It answered 12001, a final refusal, for the keyset of the second.
Pooling the silent zone later made that keyset known again. Without such a zone its coins were lost for good.

**Cause.** The fix of [basket-1](basket-1-after-bank-accepts-loss-shops-words.md) opened one keyset at each loss. Until then, a restored bank opened every keyset of its seed and terms again by itself.
Now it opened only the first of these. If an epoch had turned since, it did not open even that.

**The first fix.** An epoch's *heirs* follow from that epoch alone, where their numbers used to depend on the highest in the view. A loss opens four, and makes the first active. Each later loss takes the next.
It also opens the heirs of each epoch that has ended since the backup, as retired. The scenario and its checker are unchanged, and so are the formats.

| Option | Verdict |
|---|---|
| Have the census count a 12001 as a lost spend. | It would hide coins that no accepted amount can honour. |
| Replace the keyset only once in an epoch, or only if spends are known to be missing. | Either brings basket-1 back. |
| Open the spare heirs as retired. | A keyset stops signing once, so the next loss could not use them. |
| Always keep four heirs ahead. | Each loss would again open a keyset that signs, and that a restore lacks. |
| Open four at a time. | Chosen at first. |

**What that left (darn-2).** A backup from before an epoch's fifth loss still lacked that loss's keyset. So did one that was over four epochs old. No count is enough for every history.

**Fix.** A loss [opens no keyset](../no-new-keyset-at-a-loss.md) any more. The heirs are gone.

**Tests.** `rival-generation`, and `a_restore_from_before_other_losses_honours_the_coins_issued_since`, which also checks that losses leave the active keyset alone.
