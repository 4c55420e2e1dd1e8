# The second tests of 0.6.0

Nine testers, all models, tried the real programs. Three had `32d1b9f9`, and six each had a group of fixes, for 15 to 30 minutes. Each find is in [bugs](bugs).

An earlier round of tests and fixes on `32d1b9f9` was kept only on a branch, and was lost with its machine. It had 63 finds, about half of them in its own fixes.
Only two headlines survive, a double spend and a stolen refund. bobbin-4 and bobbin-1 fit them, but may not be the same bugs. Others may not have been found again.

| Ids | Part | Finds | Caused by a recent fix |
|---|---|--:|---|
| bobbin, loom | The core, recorded under faults | 5 | |
| awning | The merchant's server and the pages | 15 | |
| winch | The operator's tools | 5 | |
| attic | The archive's fixes | 6 | attic-1 to 5 |
| clasp | The wallet's fixes | 6 | clasp-1, 2, 4 and 6 |
| signet | Locks, and the keyset that a loss opens | 5 | All |
| stitch | Pooling and torn melts | 5 | stitch-2, 4 and 5 |
| crank | Settings in recoveries; stores | 4 | crank-4 |
| booth | The merchant's fixes | 6 | booth-3 and 4 |

No tester has tried the fixes of the last six rows, of darn-1 or of sim-1774. Those of bobbin-4, winch-3 to 5, kb-46 and tomb-9 were only read.

## Records

| Code | Requests | Faults and backups | Outcome |
|---|--:|--:|---|
| `32d1b9f9` | 315,359 | 1,490 | bobbin-1 and loom-1 |
| `bed6f0fd`, and just before | 305,293 | 777 | loom-3 |
| `fb027341` | 110,145 | 391 | Eleven needless 503s after a recovery, probably mended in `85e9d20c` |
| `3e5284f5` and `e8c7e393` | 154,402 | 401 | Every rule held. |

The checker was changed where the manual had changed, and no longer judges freezes after a loss.

## Failures

| What | At | Cause |
|---|---|---|
| Seeds `1774` and `9 --at-risk` | `47d206b9` | New keysets inherited a freeze that `recover` did not list. Fixed. |
| Seed `175 --market` | `47d206b9` | It looks like scan-3, which is open. |
| Chaos `rival-generation`, seed 2443067148 | Before `1e5e431c` | darn-1. Fixed. |
| `test_pays_and_restores_across_rotations[Nutshell]` | `e8c7e393` | The test outlasted its coins. |
| "Address already in use" in a test of pooling, once | About `7ca63f69` | Not found. |

No seeds were run beyond CI's ranges, but for a few hundred with forced disasters. The mutants were not run.

These tests were not seen to fail without their fixes: those of clasp-1 to 6, crank-4, relic-5, relic-10, wrench-1, wrench-2, cellar-3, kb-4, tomb-9, trail-9 and halves-1,
and in their final form those of kiosk-18, screen-8, awning-3 and awning-12. The scripts of relic-10, relic-15, winch-3 and attic-5 were not run again.

## Leads

These come from reading, or from a run or two.

- **Recovery.** `Snapshot::find` leaves out tombstones, so a tail's lock whose twin is archived is kept.
  A source that dies after the order makes `recover` demand all that was ever spent. Two pooled histories that paid one quote with different coins give one payout.
  A pooled backup brings back a mint but not its feed item. `doubtful_payouts` counts a refiled payout twice. A trimmed log is called damaged. With only its change left, a melt's retry gets 11003 and its quote is `UNPAID`.
- **Archive.** If 0.5.0 changed only the `endpoint`, an old bundle that leads first after the upgrade names the old server, which may lose spends. `--without archive` for another name of the same bucket advises deleting it.
  A place that was emptied and begun anew passes for complete while it catches up. An archive that was given up is never read again. With no leader, `bundles` for a copy exits with 0 where it should refuse.
- **Wallets.** A backup's `send --order` prints a token that the original took back. After `gateways`, `keys` prints a revoked key. An empty wallet does not record its id for a payment of 0.5.0.
  `SSL_CERT_FILE` replaces the public authorities. `pay` can give 3 after `settle` said that the payee has it.
- **Shops.** One lost quote request lets a withdrawal over the limit start. With a fee, a restored feed does not add up. A refund of a pending order gets `order_lost`. `withdrawal_cancelled` can have the wrong amount.
  Without birth times, `chown` would hold a shop. A copy that is put back over its folder passes for it, if no key was replaced.
- **Operating.** A plan with a store under 256 MiB also blocks `freeze` and `recover`. `issue` during `revoke` exits with 4 and blames a gateway.
