# shop-10: a few expired coins spoil a stock wallet's payments (a limit)

**Found by** a tester of a shop's day (a model). Release 0.3.0 has it too.

**How it shows.** Nutshell 0.21.0 held 100 in expired coins and 4,096 in new ones. `send 100` gave a token of the expired ones, also after a restore. cashu-ts 4.13.0 failed likewise, in one run.

**Cause.** They ignore `final_expiry` when they choose coins.

**It is theirs.** The bank could make them drop such coins only by calling them spent. That would be a false answer, and would tell a payer that its payee had collected. The manual lists the fault,
and the way out: `tallow wallet restore` sets expired coins aside. We ran that with Nutshell's words: it gave 4,096 and showed 100 as expired, and a new Nutshell received and spent them.

**Test.** None, since no true answer of the bank could make one pass. Commit d7ca816a has one that shows it, in `crates/tallow/tests/operating/expired_coins.rs`.
