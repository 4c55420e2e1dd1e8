# ledger-6: a thief's mint of a refund could clear just after `revoke`

**Found by** a reader of the code (a model), and shown by the tests below.

**How it showed.** A thief of a seed can make the second half of a refund's password, so once that seed is revoked a mint also needs the melt's stub. A signer decided that once, from its view
when the request arrived. A mint that was sent back by the leader, or that met a signer which had not heard of the revocation, cleared without the stub after `revoke` had returned.

**Cause.** The claim's writes do not show that it rests on the seed being unrevoked, so the leader could not check it.

**Fix.** It is handled as a treasury note is. The signer always looks the stub up, and judges by its view at each read. A claim without a stub is dated no later than that view, and the leader
sends back every claim that is dated before a revocation.

**Cost.** One look-up for each mint of a refund. A revocation makes the claims in flight read once more.

**Tests.** `a_mint_that_waits_across_a_revocation_needs_the_stub_too` and `a_leader_sends_back_what_was_read_before_a_revocation`. Both failed before.
