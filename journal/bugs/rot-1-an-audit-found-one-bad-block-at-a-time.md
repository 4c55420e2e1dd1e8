# rot-1: an audit found one bad block at a time

**Found by** CI, in chaos's `store-bits` with seed 1563601149. It is fixed. No answer was wrong.

**How it showed.** Eight bits were flipped in each file of a store. After two audits and two waits for a healthy bank, the last audit still ended with UNKNOWN, since that store was "rebuilding" both of its ranges.

**Cause.** A recount gave up a range at its first bad block. The store repaired the slots of that block and called itself whole, and the audit's next attempt met the next one. An audit makes three attempts.
The scenario usually passed because merges and the scrub found the rest in time. The failed run's logs were not kept, so this cause comes from its report, and from a test that gives the same verdict.

**Fix.** A recount that meets damage reads on in the slots to either side of it. The range still gives no count, but all of its damage is known when the audit begins to wait.

| Option | Verdict |
|---|---|
| More attempts | Any number is too few for some disk, and each is a whole recount on every replica. |
| Hurry the scrub after damage | The audit could not tell when it had finished. |

**Test.** `one_audit_finds_every_damaged_block_and_passes_once_they_are_repaired`.
