# Changed tests for 0.8: a second reading

A second model, which wrote none of these changes, read them and ran nothing. It read from e622cbd6 up to f8b14603, and four branches that had not yet landed, at 9828aaf0, 9ad7b90f, 3d423a67 and b3101ced. Rows from those branches are marked †.

It looked for every removed or altered line of a test, rig, judge, simulated operator, mutant, benchmark or CI script. New tests were not reviewed.
Four changes are looser with no decision behind them, and one of those could hide a double spend. The verdicts are as of those commits. [A reading of the later changes](#a-reading-of-the-later-changes) is at the end.

## Looser

| Test | Old check | New check | Verdict |
|---|---|---|---|
| Simulator's judge of `at_risk` ([sim-64](bugs/sim-64-a-bucket-went-back-to-before-a-limit-was-lifted.md)) | The archive may vouch for the disks only if the furthest object that it ever held states a limit. | It may also vouch once the bucket has gone back to such an object. | **Looser, and could hide a double spend.** That is fair for a sequencer that starts after the rollback. But in the failing seed the sequencers had read the later objects. Excuse it only if no running sequencer has, or else add a marked test and a known issue. |
| `.ci/known_bugs.py` | The README and the known issues each name every marked bug. | The README needs only a row for each kind. | **Looser.** It hides no wrong answer, but a bug can now be missing from the README. Put the marked ids in each row, and check them. |
| Simulated and chaos operators, after a recovery | Payments clear with no further command. | The simulator's resumes any pause of payments. Chaos's resumes after any accepted loss. | **Looser than the decision needs.** Only an unknown loss should pause, and now a needless pause passes. One unit test covers a bank that lost nothing. Have the observer refuse any other new pause. It hides no loss. |
| Mutant `TreasuryWaits` | Removes the wait of the core system's answers. | Removes the wait of issues too. | **Slightly looser.** The check that kills `IssueWaits` kills it as well. Edit only the treasury's arm of `moves_outside_money`. |

## Following a decided change of behaviour

None of these could hide a loss or a wrong final answer, as far as reading shows.

| Test | Old check | New check | Verdict |
|---|---|---|---|
| Old data, `keeps_its_word` | A refused request gets 400 again, and a rival gets 11001. | After an accepted loss, the 503 "cannot tell" may stand for either. The rival must then get 11001 with new outputs. | Follows relic-19. It is limited to one test and one message, and a 200 still fails. |
| Signer, `a_quote_that_an_earlier_release_melted_…` | `QuotePaid` | After a loss, a 503 that writes nothing. Without one, `QuotePaid`. | Follows relic-19, and keeps the old check. |
| Signer, `work_that_needs_a_leader_…` | Four times `NoLeader` | `Undecided` for the one whose claim was sent | Follows issue 80, and is as exact. |
| Gateway, `a_slow_bank_holds_thirty_seconds_…` | About 30 s of work is held, and no 503 is late. | No 503 before the lane is full, bounded memory, and an answer within 30.5 s | Follows issue 80. A late 503 is now allowed, and an early one is not. |
| Archive, `an_object_that_the_bucket_fails_to_read_is_never_damage` | The scrub never ends, and leaves no note. | 50 scrubs end with no flaw and no `.damaged` note. The archive stays complete, and is sound once mended. | Follows cairn-5. A `.worn` note is now intended. |
| Bucket, `an_object_is_unreadable_only_if_the_server_itself_says_so` | Only `InternalError` marks one object. | Deleted | Follows cairn-7. The archive's tests still demand that an outage is never one object's fault. |
| Operating tests' `tallow()`, two direct calls, and two benchmarks | Plain `recover --accept-loss` | They add `--changes-are-current`. | Follows ebb-9, with the same assertions. Most tests now skip the default pause. Two keep the plain command, as do chaos, the simulator and the Kubernetes scenario. |
| Chaos, and `a_coin_that_one_history_spent_and_another_redeemed_…` | `resume-mints` | With `--redemptions-repeated` | Follows issue 78's holds. |
| Kubernetes scenario | Recovers, and runs a load. | Also `resume payments` and `--real-money` | Follows issue 78, with the same checks. |
| `refused_plans`, and the tests of plans and manifests | Plans without `at_risk`, or with the old example's | They state it. `check`, `apply` and `upgrade` must refuse a plan that does not. | Follows example-1, and is stricter. |
| `text_from_a_customer_…_is_never_an_option` | `-h` and `--help` are ids. | They give 2, and are ids after `--`. The feed is checked as before. | Follows the decision on help. |
| `a_command_on_a_full_disk_does_nothing`, `a_folder_that_cannot_keep_a_mark_says_so` | Status 1, and a failure | Status 4. The first still demands an empty feed. | Follows the decision on exit statuses. |
| `a_refund_whose_coins_have_expired_…` | `refunded` is 0. | It is 100, a second refund is refused, and a redemption collects it. | The old check was bursar-1 itself. Stricter. |
| `a_very_late_repeat_…` | An unspent, expired token is `token_spent`. | It is `untraced` once archived, and `token_spent` once redeemed. A new test covers the time between. | The old check was bursar-3 itself. Stricter. |
| `a_repeated_issue_says_that_its_token_has_expired` | Status 3, and no output | Status 3, and that very token | Follows bursar-11. |
| `a_bank_archives_to_s3_…` †, `without_its_archive_a_bank_is_paused_…` † | Coins are issued while the archive is away. | They are issued before, and spent while it is away. | Issues now wait for the archive. The assertions are the same. |
| Alert `TallowPaymentsSlow` | 50 ms | 1 s at `at_risk = 0` | Follows the new default. It is generous, since the sizing page gives 50 to 155 ms. |

## As strict, or stricter

| Test | Old check | New check | Verdict |
|---|---|---|---|
| Observer of last copies (sim-9400074) | A store at position zero is excused. | A store is excused if it was told to pool in this generation and names no slot. | As strict. Its disk is still read for lost records at its seal and in the next generation. |
| Observer of pauses, and judge of archived answers | Deposits, payouts and the core system's answers | Also paused payments, deposits under that pause †, the pause after an unknown loss, issues and redemptions | Stricter. |
| Simulated operator's audit | Any refusal fails the run. | "Still restoring" is tried again, under `--newest-first` only. | Accepted. The refusal is documented, and one that lasts still fails. |
| Simulator's bucket | Eight faults | Also `Unreadable`, `Stray` and `LostEnd` | Stricter on the whole, though seeds have moved and each old fault is rarer. `LostEnd` turns off the last check of soundness, and no disaster run draws it. The operator mends an unreadable last object, and those that a restore needs. |
| Mutants `LookBeforeServing`, `PredecessorStands`, `TreasuryRedeems`, and the one for vouching only under `at_risk` | Edits of the old code | The same faults in the new code | As strict. |
| `a_backup_into_which_a_stranger_put_…` | Waits for health, and the stranger's issue fails. | The alarm "no treasury key works", and the issue fails. | As strict. It also accepts a loss of 0 in place of 100,000. |
| `the_newest_keysets_clear_while_…` | Hand-made notes of damage | Real notes, and a change of the archive is refused. | Stricter. |
| `a_bank_whose_every_disk_is_empty_…` | The loss is unknown. | Also, `recover` refuses and changes nothing. | Stricter. |
| `a_full_disk_stops_the_node_and_loses_nothing` † | A disk fills. | It fills while it hides its free space. | As strict. New tests cover a disk that tells it. |
| Wallet, `a_bank_that_calls_a_listed_keyset_archived_…` | The freeze comes before the order. | It comes after. | As strict. |
| Wallet's `bills`, and payments' `requests` | A request with an id is for single use. | It says so. The thief's test has one more case. | As strict. What a silent request means has changed, and is documented. |
| Fixture `doubled`, and `look_at_slow_bank` | Fewer parameters | Unrecorded sums, and a limit | As strict, with the same expected values. |
| Tests of old releases and of versions | Up to 0.6.0 | Also 0.7.0 | Stricter. |
| Printed options, a repeated redemption, and `verify-archive` | Their old assertions | One more each | Stricter. |
| `mypy` in `.ci/run` | Every Python file | All but the wheel's new module of 15 lines | No file that was checked is dropped. That module's body is not checked. |
| Alerts `TallowNoLeader` and `TallowNodeNotReady` | Fire whatever the cause, but for a freeze | Silent for the causes that `TallowPaymentsStopped` names | As strict, since that alert is critical. |

Other edits only follow new fields, signatures, names and version numbers.

## Promises that became weaker

| Page | Before | Now | Verdict |
|---|---|---|---|
| Promises, protocol | A zone that is cut off gives new spends a 503 after 3 s. | One that it may have recorded waits for up to 55 s. | Follows issue 80. |
| Protocol | Work beyond 30 s gets a quick 503, or beyond 2 s in the suspect lane. | Only full memory gives a quick one. A request may wait 30 s for its 503. The suspect lane has 8 MiB in place of 64. | Follows issue 80. |
| Protocol | A short backlog may always bring a lane to three quarters of its rate in the overload. | No figure. A new trial demands 60% of what is left, or 40% after an overload. | Issue 80's target is 80%, so the trial does not guard it. |
| Promises | "The archive is out of reach: payments clear." | The words are the same, but at the new default they stop. | The default was decided. The row needs a condition. |
| Recovery, books | Payments clear when `recover` ends, and no pause stops a swap. | After an unknown loss they wait for `resume payments`. | Follows issue 78. |
| Backup | `tallow issue` does not wait for the archive, and `verify-archive` writes nothing. | It waits, and that command writes notes. | Follows issue 78. |
| Known issues | Some old retries are refused. | They get a 503 for ever. | Follows relic-19 and quake-2. |
| Merchant | No stated limit on an order's refunds | 100 at most | A new limit. The decisions that were read do not name it. |
| Privacy | After a recovery, the last 600 outputs are tied together. | Also the next 300. `balance` can also tie earlier withdrawals together. | Weaker, and stated. |
| Embedding | Node's wallet is one file, and its lock. | Each write copies the whole file, which needs room and takes longer as it grows. | A cost of safe backups, and stated. |
| Wallets | A request with an id is paid once. | Only if it says that it is for single use | A change of behaviour, and stated. |
| README | It names each known bug. | It names only their kinds. | See the first table. |

## Since that reading

- The observer now refuses a needless pause, and `TreasuryWaits` edits only the treasury's arm. sim-64's judge is as strict as before, and the bank is fixed.
- The README has one row for each kind of issue on purpose. `docs/known-issues.md` must still name every marked bug, and the README must have each of its headings.
- **Nobody else has read these later changes.** Chaos's `at-risk` and `no-leader` failed, since they paid with the treasury's notes, whose answers now wait for the leader and the archive. Those probes now pay with signed coins, with the same single attempt and bounds.
  Two tests in `operating`, of `terms` and `archive_s3`, ran `issue` while the bucket was away, and changed for the same reason.
- A later reading found five more tests looser than the new behaviour needs. Each was tightened:

| Test | It let pass | Now |
|---|---|---|
| Old data, `keeps_its_word` | A lasting 503 for the outputs of 0.7.0 | Only earlier releases' fixtures may get it. |
| Chaos's operator, and the simulator's observer | A pause of payments after any accepted loss, or for ever after one unknown loss | Chaos resumes only if the books have an unknown loss. The observer allows a pause only if this loss is unknown, or a history that the recovery read has it. |
| The observer of last copies | Any deletion by a store that had been told to pool | It reads that store's disk whenever the store names no slot, and judges what is missing there. |
| Chaos's `no-leader` | Any answer to an issue's retry in a lone zone | It must come to be a 503, and before that may only clear. |
| Chaos's `at-risk` | A stall of issuing after a restore | An issue must clear at its first attempt once `status` calls the archive complete. |

## A reading of the later changes

A model that wrote none of them read the changes from 7c5b8034 to 40842dff, and ran nothing. New tests were not reviewed, and the load generator only in part. Eight tests were looser, and seven have been put right.

### Looser

| Test | What it let pass | Put right? |
|---|---|---|
| Node, "a folder that cannot be synced…" | The folder's error struck in `open`, so the sync after a rename could be deleted unnoticed. | Yes. A new test demands that a rewrite fails if that sync does. |
| Node, "a file that is deleted or damaged…", which cuts at 600 bytes and not 6,000 | A file that is cut after its compacted part opens as an old backup, with no error. | **No.** That behaviour is [decided](node-wallet-file.md). The reader proposed also cutting at 6,000 and demanding the whole balance after `renew`, which is not done. |
| The market's judge | A wallet that was never restored lists its own withdrawal as a plain payment, and then calls it melted. | Yes. Only a wallet that has forgotten is excused. |
| The gateway's hand-written JSON | A fault with characters of three or four bytes in a witness | Yes. The test has both. |
| The judge of adopted claims | It ignored a log in an abandoned generation, so a recovery could keep a replaced claim if only that log showed the later commit. | Yes. Such a log shows the latest commit that its own recovery knew of. |
| The judge of archived entries | Any acknowledgement ever sent counted, even one that never arrived and whose disk was gone. | Yes. One whose disk is gone counts only if it was delivered. |
| The judge of `at_risk` | A closing object in a bucket that went back lifted the stated limit for the old generation too. | Yes. It lifts that limit only for later generations. |
| The control of the intake's cold start | One thread had to queue for only over 1 ms, so a new signer could take on far too much. | Yes. It queues for 6 ms in simulated time, and must for over 5. |

Each of the three judges had been loosened for a false alarm: `38 --heal --spares`, `130 --at-risk` and `60 --at-risk`. Those seeds have since moved, and now pass even with no excuse at all, so they prove nothing today.
We therefore put each stricter judge into the draft in which its seed had failed. There the seed fails with the excuse switched off, and passes with the narrower one. We did not build a faulty bank that only the stricter judges catch.

That check refuted the first idea for adopted claims, which was to let an abandoned generation show its parent if the parent had committed. In seed 38 the parent had, but no node that was left knew it, and the recovery had gone on from it as a tail.

### Following a change of behaviour

| Test | Verdict |
|---|---|
| `a_real_bank_does_not_become_a_drill_by_its_archive` is deleted, and one case of `a_drill_stays_one_…` | A drill now writes nothing, and a test on real processes compares the archive. No release wrote such an archive. |
| helm-4's marked test | Replaced by a test of the procedure, which checks only the kind of its first order. No test sees the spare leave. |
| Redemptions give `--redemptions-repeated` | As strict. A new test demands the refusal without it. |
| Restored withdrawals, in the merchant's, payments' and Node's tests; `a_very_late_repeat_…`; the wallet's `archived.rs` | As strict or stricter: they demand the money. The old outcomes stay for a bank without lasting records. |

### As strict, or stricter

| Test | Verdict |
|---|---|
| sim-64's excuse is removed; the observers of pauses and of last copies; chaos's operator, `no-leader` and `at-risk`; old data's 503 | Stricter. |
| `slower-for-good` | Stricter: 80% after an outage, and four more cases. |
| Simulator's bucket: two more faults, and four threads | Stricter on the whole. Seeds have moved, and each old fault is rarer. |
| Sequencers' `clears`, and the emptied inbox in `at_risk` | Stricter. An earlier verdict no longer counts, and no later one is missed. |
| Marked tests that must now pass: annal-2, brink-1, ebb-12, famine-3, field-20, helm-1, 2, 3, 8 and 9, patron-8, scribe-3, shelf-4, steward-10 | As strict or stricter. ebb-12 and patron-8 each keep a narrower marked test. |
| `damaged_stores_that_have_every_record_…` | Stricter. Its old case must now mend with no operator. |
| Node's tests of a copy, a crash and a missing row | As strict. The file's mode and its drafts are checked in other tests. |
| `a_full_disk_stops_the_node_…`; the signer's `wait_of`, queue, mending and rig; four mutants that follow moved lines; the mutant `OnlyLimitVouches`; the fuzzer of messages | As strict. |
| Load generator's backlog and certificates | As strict. It offers more after its own stall, and still checks each handshake's signature. |
| Alert `TallowNodeNotReady` is silent for full disks | As strict, since `TallowPaymentsStopped` names that cause. |

## Looser, after that reading

The market's minute now begins once a hold of every swap after a loss has ended, and that hold has a minute of its own ([sim-126](bugs/sim-126-a-hold-used-half-of-the-markets-minute.md)).
Only runs with such a hold get longer. A second model read it, and found no other effect. It stays looser, since the hold is promised behaviour.

| Change | Second reading |
|---|---|
| The judge also looks at the chain before the present one ([sim-240](bugs/sim-240-the-judge-missed-the-end-of-a-chain.md)) | As strict. It applies the same test of completeness to a state that the bucket really had. |
| CI expects `175 --market` to fail | Looser. It marks the open bug scan-3, and any Stuck in a scan would pass for it in that seed. |
| Two tests of stores write five bases before they demand pruning, not three | Looser by the objects that pruning now keeps (ferry-1). |
| The test of a bucket that goes back under a busy leader allows a hole | Not read. It replaces a test of the withdrawal, which is deleted. |
| A test of a wallet's folder waits for its lock | As strict. Another test's forked child held the lock for a moment, by our reasoning. It failed once. |
