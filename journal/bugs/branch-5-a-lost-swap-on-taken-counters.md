# branch-5: a lost swap on taken counters never ended

**Found by** a tester of the wallet (a model). The first fix of [stall-2](stall-2-skipped-counters-pass-for-signed.md) made it, in 66b52e25.

**How it showed.** A payment had taken the counters of an invoice that was later than the backup. A token's swap for it was lost, and once its keyset was archived `receive` and `balance` gave 4 on a good line.

**Cause.** That of [branch-2](branch-2-another-tokens-signatures.md). The restore found signatures for other amounts, which is no answer.

**Fix.** The same.

**Cost.** The same.

**Test.** `a_lost_swap_whose_counters_a_copy_has_used_for_other_amounts_ends_once_its_coins_are_archived`.
