# coffer-3, coffer-13, assay-5: one signature opened two requests

**Found by** a tester of the bank's answers (a model).

**Symptom.** A co-signer moved digits between the amounts and points of a SIG_ALL swap, and left the other signer 2 of her 8,192 (coffer-3). Whoever carried a
SIG_ALL swap could move its outputs to the next keyset, which burnt those whose lock names its coin (coffer-13).

**Cause.** NUT-11's message joins decimal amounts and hex points with nothing between them. Neither it nor NUT-20's covers a keyset, and Tallow signs under up to three at once.
Stock wallets sign these messages, so they cannot change.

**Fix.** The signer looks for another reading of the outputs' text, and refuses both if there is one. A first design refused any second reading into powers of two.
That would have refused one in 4,096 honest swaps with 1 next to 1,024, so the sums must agree too. The search is cut off at eight steps for each output, and then refuses.

A SIG_ALL spend or a locked mint may use only the active keyset. The next gets a 503, since it will succeed. The previous gets 12002, which must be final, so the claim has the
end of the epoch for a deadline. Dating the claim, as for notes, was tried first, but the leader does not send claims back when the keyset changes.

**Cost.** Such requests lose the tenth of an epoch in which a wallet may go on with the previous keyset.

**What a tester of this fix (a model) found.** A melt's spare blank escaped the rule, and with another keyset made another spend (assay-5). It is held to the rule now. And NUT-20's earlier message covers
no amounts, which was taken for harmless, but exchanging them burns outputs whose locks name their coins (assay-7). That message now counts only with the smallest outputs first.

Two cases were left, and closed later: [assay-6](assay-6-a-moved-output-is-burnt.md) and the rest of [assay-7](assay-7-a-mint-is-split-anew.md).

**Tests.** `outputs_that_share_their_sig_all_message_with_others_are_refused` in `cashu`, and `signed_outputs_clear_under_the_active_keyset_alone` in the signer.
