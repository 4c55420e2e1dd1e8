# A second reading of the tests that changed for 0.7.0

A fault test that is wrong may be replaced only by one as strict, and someone who did not write the change must check that. This is that check. The reader is a model, and the verdicts are model-labelled.

It read the changes to `crates/checks` from 0.6.0 to 0761a6c4. For the other Rust tests, up to 2a46249e, a script compared each test function and each test helper with its old self, since the authors' lists might be incomplete.
That gave 36 names that were gone and 116 tests that had changed. The reader read those 36, and the 59 of the others that had lost an assertion or a wait, or changed a mark.

**No wider judge was found to hide a bug of the bank.** Five were looser than their rules need, and are now narrower. No seed that was run failed for that.

## Looser than needed, and now narrower

| Judge | What would have passed | Now |
|---|---|---|
| A day with a repair claim after a loss counted as adjusted. | Any figures in that day's statement that add up, such as invented fees. A bound on repairs had been written, but no repair reached it. | Fees are exact, and each other line moves by at most what the repairs wrote. |
| "Not expired" was a final answer to any redemption. | A bank that never redeems. | Once the log has the keysets as expired, it is a doubt, and the crowd insists. |
| A store could call a key absent until it had applied the entry that adopts it. | "Absent" for a spent coin that the store had, or for the same key in another keyset. | Only for that very record, and only if no source had it. |
| A source gave up nothing in the slots that it keeps. | Dropping withdrawn records there that the new log lacks. | Only its records in use are exempt. |
| Under `at_risk`, any leader that was resumed from an image could commit before it had archived. | An image of a process that had started after the last object. | Its original must have started before that object, as the judge's comment said. |

The second was shown with the new mutant `ExpiredIsRedeemed`. It passed seeds 0 to 23 before, and now fails 3 of the first 8. The other four rest on reading, and have no mutant.
Some allowance for repairs is needed: with none, seed 11 of `rival-generation` fails.

With the narrower judges, 460 seeds passed: 120 plain, 120 of `abandoned-tail`, 88 of `rival-generation` (40 with an archive), 36 of `short-range`, 30 of `region-lost`,
and with `--at-risk`, 36 of `resumed-process` and 30 of `cloned-process`.

## Rightly changed with the rule

| Change | Why it stands |
|---|---|
| A leader may count on an object that it saw another write. | That is the fix of [kb-39](bugs/kb-39-a-dead-bucket-stops-a-new-leader.md). The bound of N is checked as before. The mutant `WriteFirst` now names a test, but seed 1 of `--at-risk` still catches it. |
| A rejection may be listed again under a replaced key. | The claim must write only the listing, for money that is on record ([sim-51](bugs/sim-51-a-repeated-rejection-needs-no-key.md)). |
| "Past all that is left" looks through generations that committed nothing. | It replaces a wider excuse, for any record that an earlier recovery had kept. |
| A stand-in is credited to the spend that has no other record. | The choice between the two spends was arbitrary before. |
| The operator puts a treasury key back whenever there is none. | Refusals in between are excused only if a recovery had just a folder's word for that key. |
| A proven retry passes limits and pauses. | A claim that calls itself one fails the run if its spend has no record. |
| `CatchingUp` is as hopeless as `Alarm`, and a recovery's time allows `HadExpired`. | The first was split from `Alarm`. The second is the same fact in another entry. |
| A redemption may be refused for another archived keyset's tombstone, or dropped from a tail after a revocation. | Tombstones name no keyset, and a revoked keyset redeems nothing. |
| The operator vouches for two rebooted sequencers whose archive was emptied. | The manual has them wait for the archive or for that word. The bank must have stalled, and no loss is accepted ([sim-214](bugs/sim-214-no-operator-came-for-an-emptied-archive.md)). |
| A store may answer "archived" for an adopted record that it has yet to apply. | It is the same narrow condition as for "absent". |
| A stand-in is derived from the record of the spend that holds the coin. | That follows the stand-ins' new form. Each must still come from claims that were sent. |
| In `chaos`, a mint's 12002 closes its keyset only to mints. | Every mint is now locked, and a locked mint may use only the active keyset. |
| Sequencer tests of outages have an archive with a clock. | Clocks alone no longer confirm an outage. Those that expect disbelief have an archive that sides with the wrong clocks. |
| Tests of torn stores, fillers, raises and payments without an id are gone. | So are their mechanisms. Tests of adoption, mending, drift and orders assert the same outcomes. |
| A restored shop's tests skip `restored` events, and wait for `paid`. | Other assertions demand that event, and `received` is now unknown. |

The tests of old data are as strict: each loop over releases became one test for each release. Of the changes that no author had listed, the test of an unseen issue now repeats its id,
the encoding of witnesses may be shorter but must read back the same, and a fixture's feed must equal its saved copy in place of having two items. None is looser than its rule.

Another model read the last change, [sim-80002190](bugs/sim-80002190-an-opened-term-replaces-no-tail.md), and found its two runs sound: the excuse needs a stated loss, and that nothing in reach knows of a later commit.
Nobody has read the wallet's changed tests for scan-3 and kc-12, or the late sequencers of late-archive-1's test, which was not seen to fail in its present form. The mutants were not run after these changes.

## Still looser

- **A needless stop after a loss.** A member may stop the bank for any claim past the position up to which a loss left every range intact, even if no record of it was ever lost. The bank knows no more than that position.
  So a stop that a cleverer bank would avoid passes. It costs a run of `recover`, and no answer. Seeds 0 to 59 of `short-range` pass without this excuse; the seed that needed it has moved.
- **A source's late records.** What the old log gave a source after its seal is not checked when that source joins the new generation. None of the 460 seeds used this excuse, so the reader saw no such run.
- **Only a spend's last claim is held against the treasury's keys.** A rejection under a replaced key would pass if a loss then took its listing, and it was listed again.
- **20009 for a quote without a key** passes at any time in a run that revokes a keyset, even before the revocation. The refusal of a revoked coin was always judged so.
- **The bound of `at_risk` is judged for one history at a time.** Each resumed image can clear N, and now a follower's can too ([kb-10](bugs/kb-10-a-replaced-region-clears-briefly.md)).
- **A proven retry is trusted.** After a loss the ledger checks neither its balance nor an overdraft, which it did for fillers. The test of that went with them, and only the signer's tests and the simulator guard such claims.

## No longer covered

- No seed commits a melt of a 0.5.0 quote, since new ones are refused. The signer's tests write one by hand. The teller's test that repeated such a payout and collected its refund is gone, and only its derivation is tested.
- No test on real processes sees `lag` in `/v1/time` while log time catches up. The gateway's own test does.
- The mutant `DateAfterBoot` now names a test. Whether any seed still catches it was not tried.

The reader did not compare the browser tests' sentences, or read the tests that are wholly new.

## The second round: flow control, failover, spares and healing

Another model, which wrote none of them, read the changes from 334f294a to bb748305. It read the diff of every existing file in `crates/checks`, of the load generator and the clients' failover, and of `docs/promises.md` and `docs/protocol.md`.
For the other Rust tests, a script picked each part of the diff that removed a line or added only a few.

**No changed test was found to hide a bug of the bank.** Seven were looser than their rules need. Each passes in its narrower form, but none was tried against a mutant.

### Looser than needed, and now narrower

| Test | What would have passed | Now |
|---|---|---|
| `overload_keeps_the_signers_busy_…` | A 503 for a displaced payment counted as cleared, and displacement is now common. | Only a 200 counts toward the 95%. |
| `connections_that_flood_in_turn_…` | Idle signers, and waits that grow with the number of connections. It had only 4 connections. | It has 8 again, the floor of 95% on what is served, and a longest wait within a tenth of one connection's. That is 9.9 s against 9.7. |
| `an_overload_at_a_distance_…` | A backlog that is refused later, or never answered. | 95% clears, in place of 90%. Then all of the backlog must get a 200, at 95% of the signers' rate. |
| `an_overloaded_slow_bank_answers_status_…` | Failing under the old test's load: the overload had fallen from tenfold to under sevenfold, and each query had its own caller. | Tenfold again, from one caller and from many. 95% must be received in time, in place of 90%. |
| `many_shops_have_many_swaps_…` | A wallet whose counters outrun a stock wallet's restore. Its 400 sales had become 8, whose 40 outputs fit in any gap. | A second test gives the wallet 400 again, and restores it. |
| The simulator's `check_attribution` | Any change that names "the bank", such as an operator's. | Only the three steps of healing. 16 seeds of `--heal` pass. |
| kc-12's test of a snapshot | A snapshot that notices the sale only after a refresh, which the marked test did not give it. | It is opened and probed, as before. |

### Rightly changed with the rule

| Change | Why it stands |
|---|---|
| `clients_that_leave_after_a_second_…` lets clients leave. | They used to be refused instead. The load is the same, only answers in time count, and it demands 98% of capacity in place of 95%. |
| The simulator allows four voters, two to a zone, and excuses a stop when one of those zones is lost. | The manual promises no more. Any other number must still be one to a zone. With spares, only the voters' disks excuse a stop. |
| The simulator accepts the new stand-ins of pooling. | Each must come from claims that were sent. It derives them with the product's own functions, as before, so only the tests of pooling check their sums. |
| The crowd sends status queries together. | It asks all that it did and more. This moves every seed, so an old seed may no longer reach its bug. |
| The trials' clients gained options, and `Newcomer` counts from the genesis. | No existing trial's bounds or load changed. Every run must now also end its moves, and keep a copy of each range. |
| `saturate` passes `--connections=900`. | That was its default. The rate and both checks are the same. |
| The tests of a memtable's bits | One flips all 512 bits of a record's line. The other makes the same changes, and still passes with none. |
| Five wallet tests use a server for their set-up. | Only a server now has two swaps on separate counters. The assertions are the same. |
| The mutants that moved with `task/spend`, and `FenceEveryQuorum` | Each breaks the same rule at its new place. None was run. |
| Tests of learners, naps, the hedges' budget, a plan's zones, statements and `redeem --order` | They follow a new signature, rule or message, with the same kind of assertion. ember-5's test lost its mark and gained assertions. |

### The load generator

By reading, it is as strict as the old one. Arrivals come from the timetable alone, whatever the bank does. Each wait runs from when the request was due, through its repeats and hedges, and is recorded once.
A payment counts as cleared when its first signatures are received. The judge did not change, and sees the replies to hedges and to their originals alike. A request that is given up counts as unanswered, with its wait. Clients are rude by default.

- **Compare two banks with one generator.** It now has twice the connections and more threads, hedges a hedge, and tries a failed gateway with a probe and not with payments. Each shortens waits with no change in the bank.
- The probe's reply is checked only for its 200, and is in no figure.
- Without `--give-up`, a payment whose hedge has given up can still clear by its original. It then counts both as unanswered and in that second's rate.

### Still looser

- **An admitted payment has no short bound on its wait.** The test allowed 2.1 s, and 0.35 s under a lasting overload, with 990 held. It now sees 16.5 s and 29,264 held, and allows a tenth to get a late 503; at ten times the load, 6% do.
  That is the price of [holding requests](holding-not-refusing.md), and the promises say so. New payments must still take 50 ms from 2 s after the overload.
- **Status queries may take a third of the work while payments wait,** in place of a ninth. `docs/protocol.md` says so. The test of a status flood is unchanged, but its payments need only two thirds of the signers.
- **A wallet's sales no longer overlap.** 400 sales take about 800 turns, where the test allowed 20. That is the price of kc-12's fix. Servers keep the old bound.
- **kc-12's first swap gets "no answer" before the sale goes on.** The sale waits for that first try, so the old order of events cannot happen.
- **With `--heal`, a change of stores may be refused for healing even if nothing is healing.** The same message also covers another operator's change. The change is repeated, and must end.
- **The promises gained two costs, each only with a new feature.** A payment takes two round trips between far zones while spares stand in, and payments are slower while a store is healed. The second has no bound.
- **The new trials demand less than their names suggest.** After the longer of its overloads, `rude-clients` judges p99 half a minute later, and not 5 s. CI runs one of its six cases, and none of `lasting-overload`'s 30.

The reader did not read `bench/rig`, the deleted `bench/failover.py`, the changed model in `experiments/rollback`, or most tests that are wholly new. It ran only the tests that it changed.

### After that reading

| Change | Second reader's verdict |
|---|---|
| `a_retry_that_is_answered_spends_the_coins_that_a_loss_had_freed` compares the books without the new `unrecorded`, which must fall. | As strict. It would pass if that figure fell only in part. |
| `a_wallet_that_is_not_run_gets_its_money_back_after_its_keyset_is_archived` is refused a second redemption under another order, and computes its fee. | As strict. The same order must now get the same token. |
| `apply_leaves_a_healed_zone_alone_until_its_store_is_back` expects a margin of 4 stores, not 5. | The old figure was the bug graft-2. |
| The observer [follows a commit in an earlier term](bugs/sim-195-a-recovery-commits-past-at-risk.md). | Right with three voters, and the checks of a commit now run sooner. It asks for one follower's acknowledgement, which is less than a majority of four or five. A wrong commit there shows only if it is later undone. |
| The simulated operator [lifts a freeze that a loss left](bugs/sim-1045-a-replaced-tail-came-back.md#seed-726-of-the-same-run). | Looser than needed, for liveness only. After any loss it lifts any freeze, without checking that the recovery had reported it. Runs with two histories always did so. |

## The third round: five voters, incremental bases and cheaper arithmetic

Another model, which wrote none of them, read the changes to existing tests, judges and mutants from ebb3ac4a to 980fda71. It ran no test and changed none. No chaos scenario or load trial changed.

**No changed test was found to hide a bug of the bank.**

### As strict, or stricter

| Change | Verdict |
|---|---|
| `check_zones` allows two, two and one. The excuse for a lost vote covers only lists of two or four. | As strict. Five voters get no excuse. |
| `four_voters` takes the four outside the lost zone. A quarter of the seeds with spares get a bad link. | Stricter: each must know the exact list, and the link is a new fault. Those seeds never shorten `demote_after`, so fewer reach four voters. |
| The sequencers' tests of spares, and the test of `choose` | Stricter. The old cases remain, after a minute's wait or with no awaited voter. |
| `a_sequencer_without_a_vote_…` expects a refusal. dusk-3's test lost its mark. | Stricter. The first had asserted a bug. |
| The mutant `EveryReport` | The same fault with three voters. It was not run. |
| The archive's tests damage both copies of a piece. | As strict. One copy has its own tests, and the property test now shares pieces. |
| `a_store_removes_no_pieces_…` ignores the marks of scrubs. | As strict for removals. |
| The observer passes over an empty store that begins to pool. | It first excused any status at position zero, even from a store that had records just before. Its author narrowed it to a store that has named no other position on this disk, which has nothing to delete. |
| kc-11's test may try five times to issue its coins. The example page's test loses its storage. | The first changes only the set-up. The second is stricter, but no longer collects its top-up with Refresh. |
| The observer counts the records that a restore defers as kept. | Stricter: no store may call them absent. |
| The engine's `bounds.rs` divides limbs by the radix. | Stricter. The scaling is exact, the bounds are the same, and it checks two more operations. |
| The signers' rig answers polls of stores. The tests of S3, seals and keysets' rotation follow new signatures or sizes. | As strict. |

### Looser

| Change | What now passes |
|---|---|
| The observer accepts `Unrestored` throughout a restore. | That answer for the newest keysets too. Only a test on real processes demands that they clear. |
| `has_spares_left` needs the lost zone's sequencers to be away. | The old demand was wrong once a new sequencer ran there. But such a run now loses no further machine. |
| Tests on real processes wait for five voters. | None has four any more, so `recover` and a power cut with four are left to unit tests and the simulator. The model no longer takes three voters straight to four, which can still happen after a long silence. |
| `damage_is_found_within_a_day_…` sets a period of a day. | The default is 30 days, as the manual says. A new test judges that period. |
| The locator's tests set `unlocated_depth: 0`. | By default a status query may ask 48 runs at 256 epochs, where it was held to 12. A new test holds that bound, and 1.1 reads. |
| It takes two refusals to make a suspect. | One more wasted spend for each connection. The rule changed, and the tests of floods did not. |
| `bench/starve.py` judges recovery by the second in which a payment fell due. | A burst's backlog that fails later. It is stricter in counting only received answers and in watching for 9 s, and its steady load has four times the room. Compare no old figure with a new one. |
| `bench/heal.py` stops its clock when the copy ends, and `bench/spares.py` when one more voter may go. | A slow end of the move, or of the change of voters. |

The new test of [crypt-2](bugs/crypt-2-a-log-without-its-end-passed-for-whole.md) excuses one case. If one object is missing and only a scrub names it, the object that closes the archive takes its number, and hides the loss.

### New code that was read for a wrong answer or a loss

| Code | Finding |
|---|---|
| The allocator's prefetch | Sound. It reads one word of a block that it owns, and a prefetch cannot fault. |
| `engine/src/symbol.rs` | The bounds hold. A port of its rounds to Python agreed with Euler's criterion on 20,000 numbers, half with chosen quotients, and left 8 undecided. The worst ratio was off by 0.001 against 1/16, and the largest factor was 2^22.3 against 2^24. |
| Checking locks before the read | It cannot change a retry's answer. Its result is used only once the spend is known to be no retry, and only to skip locks that are open at any time. A retry costs those checks too. |
| Pruning shared pieces | The rule holds for any order of writers and pruners that was tried on paper. |

**Pruning had one narrow hazard.** A plan outlived its step, and was dropped only for a flaw or an incomplete archive. If the bucket was put back by more than `base_every` meanwhile, the plan could remove every base and all of the log of that older archive.
A plan is now dropped once a base that it keeps is gone, or less of the log may be removed. The reader read that fix and its test, `a_pruning_that_is_under_way_removes_nothing_…`.

## The fourth round: tests that failed on a busy machine

Another model, which wrote none of them, read the changes from adb2ad5f to 370ec2db in `crates/tallow/tests`, `crates/checks`, the archive's tests and `.ci`. It ran none of them, and skipped those that are only added.

**No changed test was found to hide a wrong answer or a loss.** Five changes are looser about timing or the need for an operator.

### Looser

| Change | What now passes |
|---|---|
| `await_health` runs `confirm-time` itself, once the test is a minute old and the bank asks for it. | A bank that doubts its time without cause, in any test that slow. Every caller gets this, though only restored banks need it. Tests that demand the doubt, and those of a power cut with no operator, do not rest on it. |
| Assertions on `status` wait up to two minutes for a leader. | A leaderless spell at those points, and an alarm or a pause that shows only after it. The values that they demand are the same. |
| `Rig::start` waits up to 30 s for sequencers and stores to open their data. | A `recover` that misjudges a node which is still opening, since no such test now races the two. The ten seconds after a power cut still include that wait. |
| `zone-then-one` waits for the returned sequencer to vote before the next blow. | A second blow that falls while the voters change. The promise covers one more machine, and the bound on waits is the same. |
| The tests of a lost region under load | Failed payments before the loss, which are now repeated. Before, those ended a payer, and 20 swaps had to be kept. The bound of one second moved to a test for a quiet machine, which CI runs with all three kinds of archive. The busy ones now demand every payment that was archived. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `a_log_is_not_whole_if_a_base_a_draft_or_a_scrub_…` closes the archive six times. | Stricter. The third round's excuse for one missing object is gone. |
| The observer reads a store's disk again if it is sealed at a lower position. | It demands less only of a disk that went back, whose later records no longer exist. |
| `promises_hold_through_faults` is ignored by `cargo test`. | As strict. CI runs it alone, with the same scenarios. |
| `the_newest_keysets_clear_while_…` counts only bases, and plants a scrub's notes. | As strict for bases, and the notes are a new fault. |
| `an_order_whose_keyset_is_archived_…` repeats a status of 4. | As strict. No try may print a token, and the last must give 3. |
| `no_coin_expires_behind_a_scan_…` lengthens new keysets after 20 s. | The first coins still expire within the test, and the balances are the same. It may see fewer refreshes. |
| The redemptions' tests have lasting keysets, change one by `rotate seed`, and repeat a set-up swap whose keyset ended. | As strict, and two gained assertions. The copy's search no longer meets a keyset that ended by the schedule. |
| `leave_unfinished_issue`, the choice of ports, and waiting for a node's end | They change only the set-up. |
| The new test of an old wallet's encryption compares coins and history, in place of a balance. | As strict about what is kept. It no longer shows that the encrypted wallet can reach a bank. |
| CI seeds the property tests from the source. | As many cases. A second run of one commit no longer finds new ones. |
| `known_bugs.py` checks two pages. Mutants and the observer follow new names. | Stricter, and the same. |

### After that reading

Their author, a model, lists these. [The journal of CI](a-steady-ci.md#looking-for-rare-failures) has the failures.

| Change | What now passes |
|---|---|
| `no_record_is_missed_in_silence` has no seed of its own, and knows the leftovers of a removed base. | No alarm for damage to an index or a piece that no listed base uses. An alarm for that now fails, and so does a restore that it stops. Any other damage must still be reported. |
| `a_certificate_that_wallets_refuse_is_an_alarm` repeats `status` until it names the certificate. | Earlier runs that are green, as when the handshake takes over a second. The run that names it must fail. |
| `the_printed_seed_repeats_…` is ignored by `cargo test`. | Nothing new. CI runs it unchanged, on a quiet machine. |
| In `interop`, a stock wallet's payment across rotations is made again after "keyset is inactive". | A swap that misses the overlap, if the active keyset changed during that very command. One that begins in the overlap gets no second try. |
| In `interop`, the dormant wallet's test may fund a new wallet, up to five times. | It changes only the set-up. |

The six new mutants of the archive were applied one at a time to a debug build, and the test that each names failed: `DigestJudgesGuess`, `DigestsGoWithPieces`, `ParentsStand`, `DraftsProtect`, `EachRangeWaits` and `RestIsNeverAbsent`.
None of the looser checks that the earlier rounds list was put back.

**The fourth round's reader then read these five, and ran none.** The table is right, and none hides a wrong answer or a loss.
The archive's property test demands the same of every record, meets new cases, and rightly drops the alarm for objects that no base uses. The chaos test and the dormant wallet's are as strict.
Two are looser: `status` may miss the bad certificate for up to two minutes, and a stock wallet's swap may miss an overlap that is too short.
The two tests of redemption that [tallyman-1](bugs/tallyman-1-a-copy-joins-two-redemptions.md) extended keep every assertion, with sums for their new coins.
