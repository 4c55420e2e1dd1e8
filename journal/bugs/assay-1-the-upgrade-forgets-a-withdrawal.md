# assay-1, assay-2, assay-3: the new program did not know what 0.5.0 had made

**Found by** a tester of the fixes to the bank's answers (a model).

**Symptom.** After the upgrade, a repeated `withdraw --order` called a paid withdrawal refused, and the words missed its refund (assay-2). One whose melt had been unanswered saved a refund that is never paid (assay-1).
`verify-statement` refused every earlier statement (assay-3).

**Cause.** The fix of [theft-2](theft-2-refunds-outlive-a-revocation.md) changed how the wallet derives its melt quote, and statements gained a signed column. Both were written as if nothing had been released.

**Fix.** A withdrawal's terms are its amount and destination. If its quote is not melted, the wallet also asks about the quote of 0.5.0, and takes that one's refund from the bank. A statement without successors is signed without their column.

**Cost.** One more request when a withdrawal is found not to be melted.

**Tests.** `a_withdrawal_of_release_0_5_0_can_be_repeated_and_gets_its_refund` and `a_statement_of_release_0_5_0_verifies`.
