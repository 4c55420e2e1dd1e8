# till-5: a stranger's spend on the spare outputs passes for the payee's (partly open)

**Found by** a tester of the fixes to the wallet (a model), who kept a token from its shop, and swapped it for the spare points in the invoice.

**How it showed.** `settle` and `verify` said that the coins went to the payee, and `pay` no longer gave the token. Only the shop can unblind those coins, and it finds them only if it is
given the token. The stranger gains nothing. No release has this bug.

**Cause.** The spare points, from the fix of wallet-known-15, are public. An invoice's own outputs are shown only as a digest.

**Fix.** They no longer count under the invoice's own keyset, where the payee has no use for them. A payee that is given the token still claims the coins. Under a later keyset the two spends
are the same bytes, so that stays open. It needs a signature of the payee's, as [till-4](till-4-a-sale-after-a-rotation-is-not-restored.md) does.

**Cost.** If a recovery undoes a rotation in the middle of a sale, the payee may use its spare outputs under the old keyset, and its payer is told of a spend that no invoice names.

**Tests.** `spare_outputs_under_the_invoices_own_keyset_are_not_the_payees_spend`, in `crates/wallet/tests/wallet/rotation.rs`. Expected to fail:
`a_strangers_spend_on_spare_outputs_is_not_the_payees_after_a_rotation`.
