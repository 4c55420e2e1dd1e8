# bobbin-1: a copy of a melt that lost the race takes the refund

**Found by** a tester who checked a record of clients (a model). That report was lost but for its headline. This cause was then found by reading, and shown on real processes by another tester, so it may not be the same bug.

**Symptom.** Two payees melted a joint lock after its locktime, while the payer sent the same melt with its refund key. The payees' copy committed. The payer's answer still had a refund's quote for the payer's key, which it minted after a rejection.

**Cause.** The signer notes the refund's key before it claims. When the claim came back and the task became a retry, a record without a key left that one in place. The fix of [coffer-2](coffer-2-a-retry-shows-the-refund.md) brought this, and no release has it.

**Fix.** A task forgets its key when it becomes a retry. Besides, the payees' melt is now [refused](assay-8-a-refund-that-nobody-can-mint.md), so only a loss leaves a melt without its key. It costs nothing.

**Test.** `a_copy_of_a_melt_that_loses_the_race_gets_no_refund_for_its_own_key` in the signer.
