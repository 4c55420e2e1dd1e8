# till-5: a stranger's spend on the spare outputs passed for the payee's

**Found by** a tester of the fixes to the wallet (a model), who kept a token from its shop, and swapped it for the spare points in the invoice.

**How it showed.** `settle` and `verify` said that the coins went to the payee, and `pay` no longer gave the token. Only the shop can unblind those coins, and it finds them only if it is
given the token. The stranger gains nothing. No release has this bug.

**Cause.** The spare points, from the fix of wallet-known-15, were public. An invoice's own outputs are shown only as a digest.

**Fix.** The first try stopped counting them under the invoice's own keyset. Under a later one the stranger's spend and the payee's are the same bytes, so that was not enough. Spare outputs are now gone,
as [till-4](till-4-a-sale-after-a-rotation-is-not-restored.md) also required, and an invoice shows no points.

**Cost.** That of till-4.

**Test.** There is nothing left to spend on. `a_thief_gains_nothing_by_a_mark_that_it_has_seen` tries the same on the [marks](../marks.md) that took their place.
