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
| `a_restore_from_an_archive_that_is_called_current_loses_nothing_and_holds_no_mints` | `recover` declined, since two stores had not answered. | `recover` waits 3 s for a node, and the test ran it as they started. The rig now waits until they have opened their data. |
| `a_region_that_is_lost_under_load_comes_back_from_bases_and_a_pruned_log` | Over a second of payments was lost, or under 20 were kept. | Either follows if the bank is starved. The second is now judged on a quiet machine, and the test waits for its 20 payments. |
| `an_order_whose_keyset_is_archived_is_not_issued_again_and_says_why` | `issue` exited with 4, for no answer, where 3 was due. | The command searches every keyset, and one was archived every 3 s. If that falls within the search, 4 is right. The test now runs it again. |

The last three causes come from reading the code. None of those failures was seen again, with or without its change.

## Looking for rare failures

One failure refuses a whole run, so the tests were read for races, and then run again and again beside other work, at a load average of up to 780 on 32 cores.
**No failure was found to be a fault of the bank.** All but the last were of a step that had less time than a starved machine needs.

| What failed | Times | Cause | Now |
|---|--:|---|---|
| Two tests of pooling, waiting for health | 2 | A restored bank takes all the time since its backup for an outage, and wants `confirm-time` after a minute. The tests had taken 63 and 68 s. | The rig gives that word once a test is a minute old. |
| relic-14's test, in its set-up | 1 | Its one `status` named no archive, which only a leader reports. The log shows links failing shortly before, so we assume an election. | Some 30 such looks wait for a leader. |
| `no_coin_expires_behind_a_scan_…` | 1 | Its coins of 30 s expired during the closing restore. | The last refresh gives lasting coins. |
| `promises_hold_through_faults` | 2 | In `lost-reply`, requests failed while the signers started again. | It runs while nothing else does. |
| `the_printed_seed_repeats_…` | 1 | No payment cleared in the first 1.5 s. | It runs while nothing else does. |
| Two of Nutshell's tests of rotation | 2 | A swap missed the overlap of 1.5 s, and funding outlasted an epoch. | That step is done again, only if the keyset did change meanwhile. |
| cashu-ts's test of rotation | 1 | Its output was not kept. We assume the same overlap. | The same. |
| Nutshell's `receive` | 1 | It took over 90 s. | Unchanged. |
| Ten banks that started at once | 10 | None had started after 120 s, nor printed anything. The disk was nearly full, and another bank's set-up took over a minute then. | Unchanged. |
| `a_certificate_that_wallets_refuse_is_an_alarm` | 1 | `status` was green. It gives the handshake a second, and takes silence for an address out of reach. | It waits for the alarm. |
| `no_record_is_missed_in_silence` | 1 | It expected an alarm for damage to a removed base's leftovers, which no restore reads. Its fixed seed passed, but CI's seed overrode that, and 16 of 24 others failed. | It tells leftovers apart, and passes 200 seeds. |

Reading found four more, which were never seen to fail.

- **Process ids came round every 27 s.** The rig waited for an id to vanish, up to seconds after its node had ended, so it could wait for a stranger. It now compares start times.
- **Two test programs could share ports,** since each took its range from its process id. Each now claims blocks.
- **A keyset of 3 or 10 s signs for only a second after its end.** Tests that asked for the active keyset and then swapped now try again, and the tests of redemption change to long epochs.
- **Property tests drew new cases on each run,** so a run could fail where the last had passed. CI now takes their seed from the source, as it does for chaos.

We guessed wrongly that the tests of a lost region would be the first to fail. At a load of 300 to 640, ten such runs lost 0 to 238 ms of payments, against a bound of 1,000.

These are the runs. The programs were debug builds of four commits, with the release build for `interop` and Kubernetes.

| Suite | Runs | With a failure |
|---|--:|--:|
| `operating`, whole | 3 | 2 |
| Its 77 tests nearest to the changes, after the last of those to the rig | 1 | 0 |
| `merchant`, and `payments` | 3 and 2 | 1 each |
| `chaos` | 5 | 3 |
| `load`, `openapi`, and unit tests with sockets or clocks | 5 or 6 | 0 |
| Browser tests, and those with proxies or S3 | 2 each | 0 |
| The tests for a quiet machine, on a busy one | 1 | 0 |
| Known bugs | 4 or 5 | 1 |
| `interop` | 2 | 1 |
| The bindings' tests, for JavaScript and Python | 5 each | 0 |
| Kubernetes | 4 | 0 |

So few runs cannot show a failure that comes once in fifty. Chaos's timed scenarios and the systemd unit were not among them.
