# basket-1: after an accepted loss, a wallet's words miss what it earns afterwards

**Found by** a tester of the clients (a model). It is **open**.

**Symptom.** The bank lost 310 of a shop's sales, and was recovered. The shop then earned 5,000,000 and lost its folder. Its words found 7, and nothing warned. With 20 lost sales they found it all.

**Cause.** A restore walks each keyset's counters (NUT-13), and stops at a long run of unsigned ones. The loss made such a run, and the wallet carried on beyond it. Stock wallets do the same.

**A fix that was undone.** A recovery with a loss retired the active keyset, and opened another, in which counters start again. That [caused worse bugs](../no-new-keyset-at-a-loss.md).

**Fixes in the wallet that were weighed.** It cannot see that the bank has had a loss, so it would have to ask now and then whether its latest counters are still signed. That shows the bank which
outputs are one wallet's, and helps no stock wallet. A restore that probes beyond its gap can miss any short run of later coins.

**Meanwhile.** `restore --gap` finds those coins. `tallow rotate seed` after the recovery gives wallets a keyset without a gap.

**Test.** `the_words_find_what_was_earned_after_the_bank_lost_many_outputs`, marked as expected to fail.
