# booth-4: the teller's preview orders a payout if another keyset has spent the coin's secret

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** With `/v1/swap`, make a coin of 64 with a chosen secret, and spend it. Run `tallow rotate seed`, and make a coin with the same secret in the new keyset.
Post it to `/teller/cafe/payout` with a destination and `"preview": true`. The answer lacks `unspent`, and `tallow treasury payouts` lists the payout.
With another secret nothing is ordered. The page sends this request as soon as a link is opened.

**How bad.** Money moves without a click, though the OpenAPI file says that a preview orders none. **The preview came with the fix of screen-8 and awning-7.**
It takes a wallet that uses one secret in two keysets, which docs/protocol.md allows. No such wallet is known.

**Cause.** `Teller::are_spent` asks with `keyset: None`, which gives `SPENT` if any keyset has the secret. `pay_out` then sends the melt, sure that the bank will only repeat or refuse it.

**Fix.** A preview asks about each coin in its own keyset. The teller's two other questions lead to no melt, and are unchanged.

**Cost.** One request for each keyset of the token.

**Test.** `a_preview_orders_no_payout_though_another_keyset_has_spent_the_secret`.
