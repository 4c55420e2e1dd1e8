# clasp-1 to clasp-4: a token that an order adopts was reported twice, or never

**Found by** a tester of the wallet's fixes (a model).

**How it showed.** Each case begins with a `receive TOKEN` whose reply is lost.

1. `receive TOKEN --order 1` is interrupted too. Both commands then gave 0 as new money, so a shop could ship twice.
2. The order could not adopt the token, for its `--invoice` or for lack of a coin. The token then gave 5 or 3, and never 0.
3. A backup gave 3 with `--order`, though nobody had reported the token.
4. After an adoption, a restored wallet that was given the token both ways had it twice in its history.

**Cause.** The fix of [trail-18](trail-18-a-token-cannot-be-given-its-order.md) took the token off the list of unreported ones when an adoption
began. A retry put it back (1), and most failures did not (2). Only a run with no order read the backup's doubt (3). Paying a sale always made an event (4).

**Fix.** The token stays listed until its order is reported. A run with no order first finishes any adoption, and gives 5 if that succeeds.
A backup says `untraced` for an unpaid order too. A sale that a copy paid with a token already in the history makes no event.

**Cost.** A run with no order gives 4 while an adoption has no answer.

**Tests.** `a_token_that_an_order_is_adopting_is_new_money_only_for_that_order`, `a_token_that_an_order_could_not_adopt_is_still_unreported`,
`a_backup_does_not_refuse_an_order_a_token_that_may_be_unreported`, `a_restored_history_has_an_adopted_token_once`.
