# sim-9-at-risk: the keysets that a loss opened stayed frozen

- **Found by** the simulator: `9 --at-risk` at 47d206b9 ended with "Stuck: after 60s, 6 new spends have cleared, and 133 in all". No release had it.
- **How it showed.** The operator froze epoch 1, and a zone was lost. `recover` accepted a possible loss and opened four keysets, which inherited the freeze. Its report named only epoch 1. The operator ended that freeze, and spends went on getting 503, "the keyset is frozen".
- **Cause.** The same as sim-1774's. Since 20c748e4, such a recovery opens keysets. They rightly inherit a freeze, but the report left them out. The simulated operator looked for freezes that it had not ordered only once a history was lost, and here none was.
- **Fix.** That of sim-1774. No limit, fault or seed changed.
- **Cost.** None on a payment's path.
- **Test.** The seed, which CI runs. The report's part is shown by `payments_clear_once_the_freezes_that_recover_lists_are_ended`.
- **Wrong guesses.** 5341ddb7, 1c93b638 and 1e5e431c were suspected, but the seed fails alike at 3e5284f5, before them. So was a4ccbcdc, but the spends were refused for the freeze and did not wait for the archive. The seed passes at fb027341, which has 20c748e4, only because that run draws no freeze.
