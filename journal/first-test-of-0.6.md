# The first tests of 0.6.0's fixes

Eight testers, all models, tried the real programs. Three had the code before the fixes, and five each had a group of fixes once it was merged.
The first three's program lacked coffer-1's first fix, by a slip in building it. Most stopped after 20 to 30 minutes. Each find is in [bugs](bugs).

| Ids | Part | Finds | Caused or made worse by a fix |
|---|---|--:|---|
| tape-4 to 6 | The core, recorded under faults | 3 | |
| basket | Wallets, shops and the treasury | 9 | basket-9, by pool-7's |
| lever | The operator's tools | 17 | lever-6 and 13, by pool-7's |
| assay | Melts, locks and format 6 | 9 | assay-1 to 4, 6 and 8 |
| cellar | The archive and the stores | 6 | |
| satchel | The wallet's core, and `issue` | 8 | satchel-1, 2, 3, 5 and 6 |
| spool | Recovery, recorded under faults | 4 | spool-1 |
| wrench | `upgrade`, `apply`, `rotate` and the gateway | 2 | |

No tester has tried the fixes of the wallet's statuses, of the merchant's restores, of the pages in a browser, of tomb-1 to 8, or of the last four testers' finds.

## Records

| Code | Requests | Faults | Outcome |
|---|--:|--:|---|
| Before the fixes | 366,957 | 1,823 | 10 rules of 91 broke, all in recoveries over a dead leader's tail: trace-2, trace-3, and probably trace-4. |
| `1d43175d` | 74,260 | 268, with the next | Rules broke. Those that were sampled look like the checker's outdated rules on refunds and `SIG_ALL`, but that is not confirmed. |
| `1f9bef0e` | 47,465 | | Every rule held, with no rejections and no change of epoch. |

So no record yet vouches for refunds or rollovers under the fixes.

## Scripts that a fix has outdated

| Find | Its script | What shows the fix |
|---|---|---|
| Those whose proxy matches a path | Misses its trigger, since clients add `?bank`. | A copy whose proxy ignores that suffix |
| port-4, 7, 9 | Looks for the proxies' key in its old folder. | Copies with the new folder, for port-4 and for port-7 at HAProxy |
| lever-2, 10, 17 | Still shows, since the operator has one new step. | Copies with that step |
| spec-1 | Still shows, since it does not receive the token that the refusal now holds. | A test with cdk-cli |
| trail-6 | Steals an `admin/` that no longer has the key. | A copy that steals `vault/` |
| trail-29 | Was clean once, but failed in its set-up in two later runs on a very busy machine. | That one run |
| relic-10 | Passes only because `recover` now needs the vault. | Nothing: it counts as open. |

## Unfinished

| Seed | Commit | State |
|---|---|---|
| `53000568` | `6da1c039` | [Fixed](bugs/sim-53000568-a-false-tail-sets-the-floor.md). |
| `53340098 --disaster region-lost` | `6da1c039` | Open, in the simulator: it keeps revocations outside the disk, and never clears them. |
| `44 --at-risk` | An uncommitted build, before `86a1907a` | `FalseReport` of `Doubt::Abandoned`: two logs had entered a generation that never committed, and all had markers. Not traced, but it reads like the next. |
| `159 --at-risk` | `39d40fbd` | Fixed: [sim-41350066](bugs/sim-41350066-an-interruption-loses-the-proof.md) |
| `56 --disaster region-lost` | `39d40fbd` | The [judge was changed](changed-tests-for-0.6.md#seed-56). |
| `10017583`, `1303 --disaster second-loss` (kb-41); `53 --market` (kc-21) | Earlier | kb-41 is not traced: see [lost seeds](lost-seeds.md). kc-21 [is terms-1](bugs/untraced-reports.md#kc-21-is-terms-1-which-is-fixed). |

Two reports of 0.5.0 were lost: a fault on the public port (lost-1), and one in the sequencers that may be shelf-3 (lost-2). A shop's balance was once 44 too high for no known
reason (kc-3), and two of basket's runs failed the same check untraced. [Two leads on recovery](leads-recovery.md) are not looked into (kb-32).

These leads come from reading, or from one run:

- **Recovery.** trace-11 showed once with a lagging follower. A silent node that `--without` gave up stops the bank again when it returns.
  A generation of 2^32 - 1 panics `recover`. Raising an accepted loss does not wait for the archive. Lots are asked for again every 2 s, as in tomb-8. A page that takes 30 s ends a restore.
- **Stores.** One failed read of the manifest sets files aside. A bad index gives up its whole run. Damage is forgotten at a restart. Withdrawn runs and old log segments are not scrubbed.
  A removed `access` is not written again. `keep_name` may stop a node on a full disk.
- **Archive.** All are [settled](bugs/leads-archive.md).
- **Operating.** `verify-statement` with two keys accepts the thief. `upgrade` drops verdicts every 20 s, though a check may take 60, and its check opens no log or store. HAProxy's limit covers a whole /48.
- **Clients.** Two PUTs of one withdrawal at once give a false `other_terms`. `is_retired` is never cleared. A good token may get 400 just after `rotate seed`. An unnamed `issue` that 0.5.0 left
  unfinished may be made twice. `balance` misses a copy's swap that made no change and left the smallest coin.
