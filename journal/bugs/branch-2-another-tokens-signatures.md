# branch-2: a restored shop gave 0 for a token that it never swapped

**Found by** a tester of the wallet (a model). The first fix of [stall-2](stall-2-skipped-counters-pass-for-signed.md) made it, in 66b52e25.

**How it showed.** A second token for a paid invoice had its swap lost, and was taken back. Once its keyset was archived it got 0.

**Cause.** The swap was sent on outputs that were known to be signed. For archived coins a restore stands in for the swap, and it found the first token's signatures.

**Fix.** That of [branch-1](branch-1-a-sale-on-unlisted-counters.md). A backup that has the invoice's outputs goes the same way without that change: [copy-10](copy-10-a-backup-takes-anothers-signatures.md).

**Cost.** The same.

**Test.** `signed_outputs_prove_nothing_of_a_token_whose_keyset_is_archived`.
