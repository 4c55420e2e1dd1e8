# basket-6: a server never noticed a payout that was rejected after 30 days

Found by a tester of the clients (a model).

**How it showed.** The feed had no `withdrawal_returned`, and the money came back only if somebody read that withdrawal.

**Cause.** After 30 days a withdrawal moves to a table that only `rescan` read, and the server has no such command.

**Fix.** Each visit to a shop, every ten seconds, asks about the next row of that table.

**Cost.** Up to two calls to the bank in ten seconds for each shop that has old withdrawals. With a thousand of them, a rejection is
noticed within three hours. The walk begins anew at each start.

**Test.** `a_server_comes_to_each_old_payout_in_turn` covers the wallet's part. The server's call of it was checked only by the tester's
script, since the suite cannot move a real bank's clock.
