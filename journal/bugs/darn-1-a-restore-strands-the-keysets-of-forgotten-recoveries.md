# darn-1, darn-2: a restore strands the keysets of recoveries that nobody remembers

**Found by** the chaos scenario `rival-generation`, with seed 2443067148. darn-1 is fixed. darn-2, which is what the fix leaves, is **open**.

**Symptom.** "798 spent coins are missing from the census". A bank accepted two losses, and was then restored, with `admin/`, from before both. It answered 12001, a final refusal, for the keyset of the second.
Pooling the silent zone later made that keyset known again. Without such a zone its coins were lost for good.

**Cause.** The fix of [basket-1](basket-1-after-bank-accepts-loss-shops-words.md) opened one keyset at each loss. Until then, a restored bank opened every keyset of its seed and terms again by itself.
Now it opened only the first of these. If an epoch had turned since, it did not open even that.

**Fix.** An epoch's *heirs* follow from that epoch alone, where their numbers used to depend on the highest in the view. A loss opens four, and makes the first active. Each later loss takes the next.
It also opens the heirs of each epoch that has ended since the backup, as retired. The scenario and its checker are unchanged, and so are the formats.

| Option | Verdict |
|---|---|
| Have the census count a 12001 as a lost spend. | It would hide coins that no accepted amount can honour. |
| Replace the keyset only once in an epoch, or only if spends are known to be missing. | Either brings basket-1 back. |
| Open the spare heirs as retired. | A keyset stops signing once, so the next loss could not use them. |
| Always keep four heirs ahead. | Each loss would again open a keyset that signs, and that a restore lacks. |
| **Open four at a time.** | Chosen. |

**Cost.** An epoch's first loss lists four more keysets, and four for each epoch since the backup. A wallet's restore looks at each. An heir that waits signs for whoever names it, as the next epoch's keyset does.
Tallow's wallet takes such an heir for one that has not issued, so its restore crosses only short gaps there.

**Left (darn-2).** A backup from before an epoch's fifth loss can still lack that loss's keyset, if nobody in reach remembers it. So can one that is over four epochs old, since the operator's clock is then not believed.
No count is enough for every history. A whole fix would have signers derive an unknown heir when a coin names it, which needs a new command in the log.

**Tests.** `rival-generation`, and `a_restore_has_the_keysets_of_recoveries_that_nobody_remembers`. For darn-2, `a_restore_has_the_keysets_of_five_forgotten_recoveries_in_one_epoch`.
The simulator's judge was narrowed, so that it excuses no 12002 for an heir that waits.
