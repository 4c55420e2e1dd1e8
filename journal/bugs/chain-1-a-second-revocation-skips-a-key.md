# chain-1: a revocation that is made again skips the key that wallets have met

**Found by** an outside test on real processes, at d0bce9f9.

**How it shows.** A restore loses a `revoke`, and the operator runs `rotate seed` and `revoke` again. Wallets that had met the first revocation's key then reject every receipt, so they can settle no payment.

**Cause.** A wallet trusts only the latest key that it has met, and its successors. The chain had only the keys in the log, and so went past that one.

**Weighed.** A wallet that fell back on the bank's first key would believe the thief. A chain through every seed's key would grow with each routine rotation, in every receipt.

**Fix.** The chain also passes through the keys of the three seeds before a revocation's own. Those are as stolen as the key that signs them, so a thief gains nothing.

**Left.** It does not help if the vault has lost that seed too, or if there are four or more rotations before the revocation is made again. Such a wallet must be restored from its words.

**Test.** `the_successors_pass_through_the_keys_of_revocations_that_the_log_may_have_lost` fails without the fix.
