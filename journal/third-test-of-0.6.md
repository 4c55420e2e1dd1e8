# The third tests of 0.6.0

Testers, all models, tried the real programs. Three had `2aecc56e`, and the others each had a group of fixes, for 20 to 30 minutes. Each find is in [bugs](bugs).

| Ids | Part | Finds | Caused by a recent fix |
|---|---|--:|---|
| weft | The core, recorded under faults | 3 | |
| fob | Wallets, shops and the treasury | 12 | fob-8 |
| hoist | The archive and the operator's tools | 7 | Some are remainders of earlier fixes |
| shim | Mending torn spends, and kb-3 | 3 | All |
| gusset | Settings in recoveries | 2 | |
| ferrule | The merchant's fixes, scans and overdue payments | 1 | |
| cleat | Interrupted recoveries, and relays | 1 | A remainder of weft-1 |
| mortise | The archive's fixes | 2 | mortise-2 |

No tester has tried the fixes of cleat-1, sim-1004 or mortise-2. Those of crank-2, sim-4, shim-1 and 2, gusset-1 and 2, ferrule-1, keel-1 and 2, and loom-3 were only read.

## Records

| Code | Requests | Faults and backups | Outcome |
|---|--:|--:|---|
| `2aecc56e` | 390,984 | 1,033 | weft-3 |
| `843ffab7`, and just after | 135,400 | 594 | loom-3, and `/ready` as below |
| `61f89f26`, and just before | 78,848 | 176 | Every rule held. |
| `1747c5c8` | 95,049 | 255 | Every rule held. |
| `4575f15e` | 55,516 | 329 | Every rule held. |
| `5cf08877`, with recoveries | 58,072 | 131 | Every rule held. |

They had power cuts, long outages, revocations, limits, home-made quotes and repeated recoveries. The checker was corrected twice after false alarms.
Its rules for revocations and limits were never seen to fail. No random record met weft-1, so the rare stages of a recovery are thinly covered.

## Failures

| What | At | Cause |
|---|---|---|
| Chaos, in CI | `2aecc56e` | [Not found](bugs/chaos-4-a-failure-in-ci-that-left-no-trace.md). |
| `27 --disaster rival-generation` | `2aecc56e` | The judge took a leader for a deputy. Mended. |
| `4 --disaster lone-zone` | `1747c5c8` | sim-4. Fixed. |
| `14 --disaster lone-zone`, `26 --disaster rival-generation` | `1747c5c8`, `5f162a17` | Gaps in the judge. Mended. |
| Seed `1004` | `cb5dcc67` | sim-1004, a loss. Fixed. |
| Seed `175 --market` | `cb5dcc67` | scan-3, which is open. CI expects this failure. |
| `a_refused_certificate_is_named_…`, once | About `843ffab7` | It looked for a word that a line of progress had too. Mended. |
| `melts_that_survive_on_a_store_of_a_fork_are_listed`, once | About `5f162a17` | No sequencer answered within 3 s on a starved machine. Its set-up now asks again. |
| `an_import_that_is_killed_at_any_sync_is_done_again`, once | About `0097d39a` | Its folder vanished while we deleted old temporary folders by their age. |
| A swap got 200 just after both followers were paused, twice | `2aecc56e`, `1747c5c8` | Their threads took up to 14 ms to stop. After that none of 500 swaps cleared. |

These tests were not seen to fail without their fixes: 19 that guard old bugs, `a_retry_that_is_answered_spends_the_coins_that_a_loss_had_freed`, `a_retry_after_a_loss_restores_the_stub_that_a_refund_needs`,
and in their final form those of booth-2, 5 and 6, awning-10, awning-13, kiosk-18 and port-7. The migration of a store's old notes has no test of its own. hoist-7's script was not run again.
Those of awning-13, hoist-4, port-7 and port-9 ran as copies with the new steps.

## Leads

These come from reading, or from a run or two. [The earlier ones](second-test-of-0.6.md#leads) stand, unless a bug's file took them up.

- **Recovery.** A missed node that is still a member is sealed unread. `may_have_twin` holds for every coin of a claim with one unbound lock.
  After a loss and before `confirm-time`, `/ready` gave 200 for 30 s while payments got 503. A recount nets pooled records against an earlier loss's missing ones. A mended coin has no witness.
  If every signer was replaced since the vault's copy, `recover` says to start one. Alarms say "spends" of a node that has only remedies. gusset-2 remains if the removed store is the fullest.
- **Refunds.** A signer that stalls across `revoke` and a rejection might mint for the thief; three tries did not show it. A refund's quote with a forged password reads `PAID`, though no money moves.
  A home-made quote that names an unknown seed gets 503 for ever.
- **Archive.** If the bucket is down from before an upgrade, `bundles` takes the unchanged plan for a move. The loser of two rival moves outlasted its `--patience`. `verify-archive` does not compare `key_number`.
  An archive that a recovery gave up raises no alarm when it returns with spends.
- **Wallets.** A restored wallet counts an uncollected `pay` token of 0.5.0 as its own. A backup resumes an unfinished `send` or `withdraw` without `--order` that its original may have reported.
  A snapshot that has never scanned can call a returned refund `collected`.
- **Shops.** A snapshot that learns of a replaced key does not scan. `add-shop --words` does not mark the old key as replaced. The teller's preview calls an expired token `unspent`.
  Four random runs ended 76 to 255 sat away from their rigs' estimates, which were not traced.
- **Stalls.** Nothing clears if signers reach only one follower, and it and the leader can dial only one way. 0.5.0's `upgrade` had not ended after 70 s with a zone cut off.
  With six pauses in 25 s on a starved machine, payments took up to 17 s. With three cores of their own, the longest waits were 4.2 and 4.6 s before load-9's fix, and 4.7 and 4.9 s after it, in a slower build.
