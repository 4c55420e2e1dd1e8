# revive-2: after a restore, a token that has paid gets a 404

Fixed. No release has the merchant.

- **Found by** a tester on real processes (a model).
- **Cause.** The public port knows an order only by its row. Until the shop creates a lost order again, its link is unknown, and payers take a 4xx as final. No money is lost, and `wallet settle` asks the bank.
- **Fix.** [revive-1](revive-1-an-expired-order-opens-again.md)'s rule. A link has its order's price and expiry under its tag. If no row has those terms, the server asks the bank for the sale's names, one of which covers the token, and gives the answer that it gave before.
  An order that is neither paid nor expired gets 503, `order_lost`. So does a token on the shop's port, which knows no price, if the bank has the order as paid.
- **Not chosen.** A 202 would claim that the token is saved. Making the order anew from its link would put the shop's id and the memo in every QR code.
- **Test.** `a_restored_server_refuses_no_token_that_has_paid`.
