# treasury-20: a gateway can replay an old signed payout page

**Found by** a tester of the treasury (a model).

**How it showed.** `payouts --after 0` printed nothing and exited with 0, though the bank owed 64.

**Cause.** The page's signature covers the query's `after`, and nothing that is fresh. The other two lists cover its `expiry`.

**Fix.** The page has a second signature, which covers the expiry too, and our clients check that one. Changing the first would have stopped the payouts of
every core system that checks it as the manual said.

**Cost.** One more signature for each page. A core system that speaks HTTP gains nothing until it checks the new one. Two queries in the same second are alike.

**Test.** `a_gateway_cannot_hide_a_payout_behind_an_old_page`, which failed before.
