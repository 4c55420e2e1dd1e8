# Holding each known fault against 0.2.0

## The problem

A test that was written beside its fix may pass without it. And a test that fails on the old release may fail only because an option is
missing. So a model that had written none of these fixes ran each test against release 0.2.0 (`0d8f78e`), and read why it failed.

Tests of real processes ran as they are, with the old binary in place of the new. Tests of a library cannot, so the old simulator played the
seed that had shown the fault. Where a test stopped short of the harm, the steps were played on both releases, marked *steps* below. Each test passes on
this release. Tests are in `crates/tallow/tests` unless a crate is named, and "chaos" is a scenario of `tallow chaos run`.

## Wrong answers and losses

| Case | Test | What 0.2.0 did |
|---|---|---|
| A zone of a higher generation returns after a recovery from backups | Chaos `rival-generation` | Followed it unasked. Coins or outputs were honoured twice, 210 times. |
| Every machine is restored from last night's backup | Chaos `last-nights-backup`; `a_bank_that_is_restored_whole_clears_nothing_until_the_loss_is_accepted` | Went on clearing, and honoured twice 152 times. |
| The treasury's commands meet a fresher restore | `the_treasury_exposes_a_bank_that_is_restored_from_a_fresh_backup` | Kept no mark. |
| Only signers or an old mark know of a spend | Chaos `signers-remember`; the sequencer's `a_fork_within_one_term_is_noticed_after_its_hashes_have_left_memory` | Stayed green, and honoured twice 97 times. In seeds 63736, and 309 and 413 with `cloned-process`, `recover` wrongly stated no loss. |
| One digit of `admin/seen.json` is changed | `a_damaged_mark_is_refused_by_name_and_stops_nothing` | Did not name the file, and `recover --dry-run` failed. |
| Half the ranges lose 60 deposits, which are reported again | `each_deposit_is_minted_once_and_listed_once_whichever_ranges_are_lost` | Refused a repeated report with 90001. |
| The same, with deposits that 0.2.0 recorded | The signer's `whatever_is_lost_of_a_deposit_of_version_2_a_second_report_leaves_one_item_and_one_mint` | *Steps, for each half:* left 27 and 34 quotes paid, listed 36 and 29, and two twice each time. This release has all 60, once. |
| Too small a loss is accepted | `a_loss_that_was_accepted_too_small_is_raised_on_the_running_bank` | *Steps:* still answered 503 `books` after a larger `--accept-loss`. |
| A melt is lost in a rollback | `every_report_names_the_lost_payouts_and_says_that_the_amount_does_not_cover_them` | Named no payout, and did not say that the amount leaves them out. |
| A lock of 7 days is made after 16 days down | `after_a_long_outage_payments_clear_on_an_operators_word_and_locks_wait_for_the_time` | *Steps:* called its time `current`. The payer had the coins back 3 s after `confirm-time`. |
| One timer is fast, and a machine reboots | The sequencer's `one_fast_timer_moves_no_date_whichever_machines_reboot` | Dated a lock 71 s ahead, in market seed 10731. |
| Only `/v1/restore` is down while a copied wallet scans | `no_coin_expires_behind_a_scan_that_the_bank_does_not_answer` | *Steps:* all 100 expired. |
| A deposit request is mistyped, and then corrected | `a_deposit_for_the_wrong_request_is_cancelled_and_its_payment_reported_anew` | *Steps:* booked the typo, and gave the correction exit status 5. It had no `cancel`. |
| Locked payments are settled early, and cdk-cli restores the words | `test_payments_that_were_settled_early_hide_nothing_from_a_restore`, in `interop` | cdk-cli found 42 of 1,042. |
| An invoice is paid across `rotate seed` | `a_shop_collects_invoices_that_it_wrote_before_the_bank_changed_its_seed` | Refused the shop with 12002. |

Seed 28058 had shown replicas that differ at an earlier commit. It passes on 0.2.0, where it takes another course, so it proves nothing there.

## Misleading or missing answers

All but the proxies were also played as steps on both releases.

| Case | Test | What 0.2.0 did |
|---|---|---|
| An operator's certificate is out of date | `a_refused_certificate_is_named_and_nobody_is_told_to_empty_a_disk` | `recover` advised empty disks, and `freeze` and `audit` waited 30 s for a leader. |
| The first start comes after the permit has expired | `an_operator_who_comes_too_late_makes_the_bank_anew` | Ran on. |
| `init --start-within 1year` | The same | Accepted it. |
| Sequencers restart with the same boot id and less uptime | The sequencer's `a_container_that_restarts_with_the_same_boot_id_and_less_uptime_has_rebooted` | In a time namespace, log time stood and the alarm blamed the clocks. |
| nginx or HAProxy is in front | `each_proxy_carries_large_payments_and_subscriptions` | Had no configuration to test. |
| One spend of a frozen keyset is sent six times at once | The gateway's `simultaneous_spends_of_a_frozen_keyset_all_hear_so_and_the_second_run_ends_with_its_clients` | Gave 5 of 18 the reason `unavailable`. |
| An old copy is handed a token whose money it holds | `an_old_copy_calls_a_token_whose_money_it_holds_a_repeat` | Exit status 3 |
| An issued token is piped to a wallet that is not there | `a_token_that_nobody_collected_is_printed_again` | Had no way to print it again. |
| The gateways move | `a_wallet_moves_to_new_gateways_of_its_own_bank_only` | Had no command. |
| `/v1/ws` cannot upgrade | `a_failed_upgrade_names_the_protocol_where_http_allows_that`, in `http` | Sent 426 without `Upgrade`. |

## Tests that had been made easier

| In 0.2.0 | Now | Verdict |
|---|---|---|
| Disasters with a process image were not drawn. | Every disaster is. | Restored. The old simulator fails seeds 309 and 413 when given one. |
| An unknown loss, an image or a lost record each turned a whole check off. | [Each excuses only its own effects](judging-disasters.md#the-judge-excused-too-much), and `FullestReplica` is a mutant. | Restored, and [checked](changed-tests.md). |
| A market lock could run seven days long, and restores had longer time-outs. | 8 s, or 68 with a time server or two fast timers. Every request gets 0.1 to 1 s. | Restored. |
| The market's links healed early. | They stay bad, except in the fifth of seeds whose coins last 36 s. | Replaced, as below. |
| A job took the same time whatever its size. | [It is charged by size](capacity-model.md). | Done. |
| `false-vouch` ignored the error of a command that was gone. | A usage error fails any scenario. | Restored. Against 0.2.0 it now fails for just that reason. |

We kept the links bad in 100 seeds with coins of 36 s, and 33 failed. In 7 a coin or token expired, since the last tenth of its life is
under 4 s. The other 26 did not finish in their minute. Each closing step needs all sixteen wallets at rest, and a rotation wakes them every 6 s. None gave a wrong answer. We did not
trace them one by one. The seeds with coins of 80 s keep bad links through expiry, so that case is still tested, at a pace that can be met.
