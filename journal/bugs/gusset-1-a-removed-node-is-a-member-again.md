# gusset-1: a removed node is a member again, though a zone that returns remembers its removal

**Found by** a tester of recovery (a model). It is what the fixes of relic-11 and [crank-1](crank-1-remedies-without-a-spend-are-not-pooled.md) left. It is partly **open**.

**How it showed.**

1. Back up every disk and bundle, and copy the operator's folder.
2. Remove a signer with `tallow apply`, and spend a coin.
3. Stop every node. Put back zones a and b, and start them with that signer.
4. From the older folder, run `recover --accept-loss 0`.
5. Start zone c, and run that again.

`status` exits with 0 and lists the signer, which clears swaps through a and b. Zone c refuses its certificate.

**Cause.** `recover` passed over a revocation if the latest view of the leading history listed the node.

**Fix.** A signer or gateway is dropped if any view in reach has revoked it, unless none of its role would be left.

**Cost.** If two histories gave one id to different nodes and one revoked it, the other's signer or gateway is dropped too. `recover` names it, and the nodes that saved the revocation would refuse it anyway.

**What is left.** Neither of these was tried.

- A store or sequencer stays listed. It may hold records or a vote that the leading history needs, and the other history's replacement is no member.
- Without the spend in step 2, zone c rejoins unread, and the signer stays. A change of members is no remedy, since the command does not show whether it removes anybody. Counting all would stop the bank for a new address too.

**Tests.** `a_signer_or_gateway_that_a_pooled_history_has_removed_stays_out`. Marked as expected to fail: `a_store_that_a_pooled_history_has_removed_stays_out`.
