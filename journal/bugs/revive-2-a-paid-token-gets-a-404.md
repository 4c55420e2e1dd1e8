# revive-2: after a restore, a token that has paid gets a 404

Open. No release has the merchant.

- **Found by** a tester on real processes (a model).
- **Cause.** The public port knows an order only by its row. Until the shop creates a lost order again, its link is unknown, and payers take a 4xx as final. No money is lost, and `wallet settle` asks the bank.
- **To try.** Make a link carry proof that this server wrote it, and answer "not known yet" for such a link without a row. That would carry [revive-1](revive-1-an-expired-order-opens-again.md)'s date too.
- **Test.** `a_restored_server_refuses_no_token_that_has_paid`.
