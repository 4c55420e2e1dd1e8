# pupil-2: a wallet's own forgotten swap passed for somebody else's

**Found by** a tester (a model), with short epochs. It is fixed.

**How it showed.** The swap of a `settle` cleared, and its reply was lost. It was repeated only after the keyset of its outputs was archived. The wallet then said that the payee had `taken` the token,
which the payee had never seen. A shop called such a refund `collected`, and `receive` said that a copy had been paid.

**Cause.** With both keysets archived, the bank can say neither whether the swap cleared nor whether its outputs are signed. The wallet took that for a refusal, and so blamed the spent coins on another spend.

**Fix.** If such a swap's coins are spent, the order ends as `untraced`. If they are unspent, the swap never cleared, and the order goes on as before.

**Test.** `a_swap_that_cleared_unheard_is_untraced_once_the_keyset_of_its_outputs_is_archived`.

## Smaller points from the same test

These showed only after a keyset was archived.

**Fixed.** A wallet that was restored from its words answered the repeat of a finished order with `invalid_invoice` or `invalid_token`, since the bank no longer lists their keyset. The bank does keep each order's name, so a restored
wallet now asks about that first, and says `untraced` if it is used. Test: `a_restored_wallets_repeat_is_untraced_once_the_keyset_is_archived`.

A copy's `settle` cannot tell a `send` from the payment of an invoice, and so still asks for the invoice. It now adds that without one, only the payee can tell.
