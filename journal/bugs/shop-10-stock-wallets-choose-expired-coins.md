# shop-10: a few expired coins spoil a stock wallet's payments (open)

**Found by** a tester of a shop's day (a model). Release 0.3.0 has it too.

**How it shows.** Nutshell 0.21.0 held 100 in expired coins and 4,096 in new ones. `send 100` gave a token of the expired ones, also after a restore. cashu-ts 4.13.0 failed likewise, in one run.

**Cause.** They ignore `final_expiry` when they choose coins.

**It is open, and theirs.** The bank could make them drop such coins only by calling them spent. That would be a false answer, and would tell a payer that its payee had collected. The manual lists the fault,
and the way out: `tallow wallet restore` sets expired coins aside. We ran that with Nutshell's words: it gave 4,096 and showed 100 as expired, and a new Nutshell received and spent them.

**Test.** `nutshell_pays_with_good_coins_though_it_has_expired_ones`, which is expected to fail. Keysets that last seconds would race with Nutshell's starts, so they last days, and the test moves the bank's clocks.
