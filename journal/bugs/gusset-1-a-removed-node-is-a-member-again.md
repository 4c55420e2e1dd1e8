# gusset-1: a removed node is a member again, though a zone that returns remembers its removal

**Found by** a tester of recovery (a model). It is what the fixes of relic-11 and [crank-1](crank-1-remedies-without-a-spend-are-not-pooled.md) left. It is fixed.

**How it showed.**

1. Back up every disk and bundle, and copy the operator's folder.
2. Remove a signer with `tallow apply`, and spend a coin.
3. Stop every node. Put back zones a and b, and start them with that signer.
4. From the older folder, run `recover --accept-loss 0`.
5. Start zone c, and run that again.

`status` exits with 0 and lists the signer, which clears swaps through a and b. Zone c refuses its certificate.

**Cause.** `recover` passed over a revocation if the latest view of the leading history listed the node.

**Fix.** A node of any role is dropped if any view in reach has revoked it. The leader follows each removal with an entry that counts as a remedy, so a history in which nothing else happened is pooled too.
A change of members could not count itself, since a new address would then stop the bank.

A node stays only if no other can take its place: the last signer or gateway, or the last store or sequencer of its zone. `recover` names it (`removed_kept`), and says to replace it.

**The first fix** dropped only signers and gateways, for fear that a store might hold records which the leading history needs. But a dropped store is still read as a donor.

**Cost.** If two histories gave one id to different nodes and one revoked it, the other's node is dropped too. `recover` names it, and the nodes that saved the revocation would refuse it anyway.

**Tests.** `a_signer_or_gateway_that_a_pooled_history_has_removed_stays_out`, `a_store_that_a_pooled_history_has_removed_stays_out` and `the_last_sequencer_or_store_of_a_zone_stays_and_the_report_says_to_replace_it`.
