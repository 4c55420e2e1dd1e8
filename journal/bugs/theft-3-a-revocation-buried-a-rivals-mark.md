# theft-3: a revocation buried a rival history's mark

**Symptom.** `tallow-sim 541` at 41a16b12. The treasury showed a mark of a rival generation, and got a new one in its place.

**Cause.** The bank had just revoked its receipt key, and a mark under a revoked key counted as none, so that a thief could not stop the bank.

**Fix.** Such a mark is still shown to no sequencer, but its generation is compared with the bank's lineage. The refusal reaches only the caller, so a thief gains nothing by it.

**The limit.** Within one generation, a mark under a revoked key exposes no rollback. That takes a revocation on a bank that has gone back unnoticed, before the treasury's next call.

**Test.** `a_rivals_mark_is_not_replaced_even_if_its_key_is_revoked`
