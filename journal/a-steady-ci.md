# A shorter and steadier CI

**The problem.** A whole run took 40 minutes on 32 cores, and could fail by chance. It printed no step's time, so the cause of its length was a guess.
It also expected one simulator seed to fail, so that a harmless change of logic could break it.

## What the time was

`cargo test` runs its programs in turn, and the operators' suite allowed one bank for every four cores. Timing each program showed that a bank uses about a third of a core.
With 24 banks the suite took 526 s and 4,400 s of processor time while other work kept the load at 150 to 300, and 237 s beside CI's other steps.
The tests of old data each walked all releases in turn, for up to 400 s. They are now one test for each release.

| Option | Result |
|---|---|
| Three banks for every four cores | Chosen. One for each core was not tried, since the 90 blocks of test ports are shared with the suites that run beside it. |
| cargo-nextest | Not adopted, by reading. CI must run the README's command, which needs only cargo. The suites also share their limit on banks, and their ports, within one process. |
| The simulator from the release build | Chosen. It saves the `fast` build, but the seeds then wait for link-time optimisation. |
| Linting an experiment only when its sources, or the crates that it imports, have changed | Chosen. All nine took 250 s at low priority with their dependencies built. |
| Known bugs' tests beside the other steps | Chosen. They must show their bugs on a busy machine anyway. |
| Fewer seeds or scenarios | Not done: it would drop checks. |

These are the long steps of one run from a fresh clone, with the tools installed. Other work shared the machine for its first five minutes.

| Step | Began, s | Took, s | Processor, s |
|---|--:|--:|--:|
| Building the tests | 0 | 215 | 3,400 |
| The release build | 0 | 625 | 1,800 |
| Browser, proxy and S3 tests | 217 | 141 | 400 |
| About 3,100 seeds | 626 | 281 | 5,900 |

The timed tests and chaos follow, with nothing beside them. Chaos's two `stray` scenarios each spend three minutes asking a stopped bank about its coins.

## Chance

- All of `0..200 --market` must pass. [scan-3](bugs/scan-3-scans-at-a-slow-bank-outlast-the-market.md) has direct tests, but its slow seeds end within 8 s of their limit, so a change of logic can still fail one.
- Chaos takes its seed from the hash of `crates/`. A failure's reasons and the nodes' last warnings are printed last, and its record is kept on disk.
- h2 and redb are pinned, and `h2_library.rs` and `redb_library.rs` test what the code assumes of them.

## What went wrong

- We took CI's failures beside eight other builds for results. At a load of 500 to 900, with the disk's syncs saturated, about twenty tests failed. Those whose reasons we read had run out of time.
  One showed a real fault in a test, which left its sequencers one second in which to start.
- `tallow status` on a bank that chaos is playing writes `admin/seen.json`. We did that during `frozen-stray`'s dry run of `recover`, which was then blamed for changing the operator's files. The same seed passed when left alone.
- Our first test of redb demanded that a commit end with its header. redb writes more pages after that, which nothing refers to until the next commit.

## Failures that were not traced

Each was seen once on an overloaded machine, and passed later.

- `the_vault_and_the_archive_make_a_bank_at_new_addresses_and_shut_out_the_old_one`: `recover` made no progress.
- `any_command_on_a_backup_finds_the_coins_of_a_retired_keyset`, and the 0.2.0 case of `logs_that_were_rolled_back_before_the_upgrade_honour_no_coin_twice`.
- The first `status` of `a_bank_gains_an_archive_under_load_and_gives_it_up_only_when_told_to`, and a restored shop with coins of 20 s that showed nothing available.
- `tallow-sim 1039 --disaster rival-generation` at 4d34c102 was Stuck, after three runs of `recover` that took 15 s each. That does not depend on load, and seeds have moved since.

## Five failures at a load average of 500

A run of c2842685 shared its 32 cores with several builds. Five tests failed, all within the same few minutes.

| Test | What happened | Cause |
|---|---|---|
| `a_refund_whose_coins_have_expired_is_never_ready` | The refund was `ready`. | [A bug, now fixed](bugs/fob-11-an-expired-token-is-handed-over.md). |
| `a_shop_that_was_off_until_its_coins_were_archived_has_them_redeemed` | Its first coins were refused. | The test issued them in a keyset of 10 s that had closed. It now asks for the active one. |
| `a_restore_from_an_archive_that_is_called_current_loses_nothing_and_holds_no_mints` | `recover` declined, since two stores had not answered. | Not traced. They were probably still starting. |
| `a_region_that_is_lost_under_load_comes_back_from_bases_and_a_pruned_log` | Over a second of payments was lost, or under 20 were kept. | Not traced. Either follows if the bank is starved. |
| `an_order_whose_keyset_is_archived_is_not_issued_again_and_says_why` | `issue` exited with 4, for no answer, where 3 was due. | Not traced. |
