# The tests that changed for 0.6.0

A fault test that is wrong must be replaced by one as strict. So a reader (a model) who wrote none of the changes compared each changed judge,
checker, recorder, scenario and fault test with that of `6da1c039`, as of `6d5eb4bc`. It read all changes in `crates/checks`, and elsewhere
those that their authors had named. It ran nothing.

## Looser than they needed be

None was known to hide a bug. Another model has since tightened them, and nobody else has read that.

| Check | What passed | Now |
|---|---|---|
| Simulator, `has_no_rival` | A recovery could drop any tail's claim that touched a revoked keyset. The bank keeps a recoup that has its voucher. | Only a claim without one is excused. |
| The same | It could drop a claim whose deadline was passed by any `Time` entry that was sent, even one that never committed. | Only committed entries count, and the logs that a recovery has read. |
| Simulator, `awaits_pooling` | After any loss or fork, the bank's own list of unpooled members excused its stop. | The member's history must have a claim, a record or a remedy that the log lacks. To demand a record would fail a bank whose retries had written them all again, which it cannot know. |
| Simulator, `keep_refund` | After any loss or fork, a locked melt's refund could have any key or none. | Only if a melt of that quote was lost, pooled or left on another branch. |
| Simulator, `check_attribution` | It skipped recoveries. | They must name `admin`. |
| Chaos, doubtful payouts | The list was read only if a node stayed out, which is rare. | The three scenarios with a silent zone always read it. The other recoveries still do not. |
| Mutant `PoolWithdrawn` | It could not compile. | It does, since that argument is back, and the fourth seed of `second-loss` catches it. |
| The tests of Prometheus and of the status page | Their traffic could retry, though they cause no fault. | It may not, and CI runs them with nothing beside them. |

`27 --disaster rival-generation` failed at `2aecc56e`, and the judge was wrong. Disks went back, so term 7 was used twice. A deputy of its first leader then led it, and its
first commit was judged as a deputy's. A node that leads a term is now no deputy in it, and its commits are judged as any leader's are.

## Looser, since the old check was wrong

| Check | Verdict |
|---|---|
| Seed 423's judge | The old one demanded a second filing of a payout whose retry had cleared. Its first replacement excused too much. The present one excuses a claim only if another claim of that spend has every key on record, its filing included. That is narrow enough. |
| A tail's claim that is late, revoked, under a replaced treasury key, or whose payment id is used | The bank may have refused it for good, so to demand it contradicted a promise. Two of the excuses were too wide, as above. |
| `two-zones-back`, `zone-and-reboot` | The third zone always had to rejoin unaided. It may now stay out if it alone does, nobody has led since, its log is the longest, and a voter lacked its last commit. That voter cannot be told from a backup. The record still allows no loss. `leader-back-last` accepts both outcomes too, so no scenario is sure to reach the second. |
| A melt may be on the doubtful list in place of the feed | Only if it was open when the loss was accepted, with the same amount and destination. A unit test shows that an answered melt is not excused. |
| `upgrade-recovered` | It demanded "Nothing is lost" after two emptied logs, which the manual calls unknown. The record still allows no loss. |
| 11005 for a copy whose inputs are of other kinds | The fee differs, so that refusal is right. Only the new kinds of copy need the excuse. |
| The recorder repeats an unanswered report before its cancellation | A core system must do that too. |
| Tests repeat a swap whose keyset ended on the way | Only at 12002, for a short-lived keyset that is no longer active. |

## Moved to a quiet machine

An upgrade that fails no request, and a restart within 10 s of a power cut, keep their limits. CI now runs them with nothing beside them. The copies
that run on a busy machine allow retries and a longer wait, so neither limit is checked there. One `apply` that must succeed has two minutes, not 3 s.

## Changed with a promise, and as strict

| Check | Change |
|---|---|
| `stray`, the rival generation, and their tests in `rivals.rs` and `pooling.rs` | The bank must now stop when the zone returns. `stray` therefore spends the lost coins again before that, and goes on retrying them. It still demands that every held-back spend is pooled, and now also that none reads as unspent meanwhile. |
| `theft.rs`, `revocation.rs` | The loot's recoup must first fail and raise the alarm. The final sums are the same. |
| The signer's tests of marks and sales | They cover the old cases and more. The rig checks every sale's deadline, as no later than its expiry; the one test had it equal. |
| `a_bank_that_is_held_again_is_not_taken_for_a_slow_election` | It now forbids the second word that it used to demand. |
| The two tests of leaving an archive | They follow the new steps. In `an_archive_that_the_bank_has_left_vouches_for_nothing` the disks now know of the move, so it no longer covers disks from before it. |
| `a_source_that_lacks_a_run_keeps_all_of_its_others` | It seals as `recover` does, with the same assertion. |
| `a_program_that_fails_its_check_on_any_node_is_never_switched_to` | It keeps its three cases, and gains one. |
| theft-2's marked test | It no longer covers a made-up quote with no password, whose refund a thief can still take. The manual says so. |
| The wallet's tests of copies, locks, expiry and stuck swaps | They demand the token itself where they took `MadeByCopy`, and repeat an order that was never saved. |
| The merchant's and the commands' tests | They expect the new statuses. Where 503 replaces 202, they also check that the order is pending. |

## Stricter

- The simulator fails a recovery that revives a refused spend, or keeps an entry that a later term replaced.
- Only a complete chain of the archive counts as holding what the core system was told. Damage now strikes before a disaster too, and is mended only if verifying finds it harmful.
- Spoiled copies change more fields, and chaos has a bank with a fee. Both checkers now catch coffer-1, by their author's runs.
- The market demands that every invoice's token can be made again, and takes `OtherTerms` for a violation.

## The recorder, after `leader-back-last` failed

[The stated cause](last-searches-of-0.5.md#a-failure-on-real-processes) fits the code. A page of deposits ends where a gap does, and the recorder resumes 0 to 19
numbers early, so one read in 20 gets past the gap. Twenty tries then all fail about a third of the time, or less if the background reader gets there first.
Doubtful payouts do not depend on the deposit feed, so the change excuses nothing, and a list that cannot be read fails the scenario.

The reader did not have that run's record. So it is shown that the recorder could miss the list, but not that the missing payout was on it.

## Seed 56

`56 --disaster region-lost` failed the new check that a recovery keeps no entry which a later term replaced. Every member's disk was destroyed, and the archive ended in term 2.
A removed sequencer's folder had a tail of term 2, which term 3 had replaced. The loss was accepted, and had taken all of term 3.

The check now excuses an entry if the recovery accepts a loss, and goes on from that entry's term or an earlier one. That is looser. Release 0.5.0 had no such check.

A second reader (a model) agreed that the check was wrong, but found the excuse wider than it need be: it should also require that no answer or folder shows a later term. That is not done.
The same reader found the fix of sim-41350066 sound, but for a late answer to an earlier order, which would release the other logs early.

## After `32d1b9f9`

Readers (models) who wrote none of these changes compared them by reading. The changed tests that are not listed were found as strict, or stricter.

| Check | Verdict |
|---|---|
| Simulator, `HadExpired` | relic-5's fix gives this 503 after a loss. The first excuse lasted for the whole run, which was too wide. It now ends at `TimeRegained`, but still covers bounded losses and older generations. |
| Simulator, `was_ended_by_loss` | It also excused a 12002 from before the loss. It is gone, since a loss [opens no keyset](no-new-keyset-at-a-loss.md) now. |
| Simulator, `salvage.rs` | It accepts a stand-in for any two claims of a serial, even uncommitted ones, and never demands one. `accounts.rs` copies stitch-1's double count. |
| The simulated operator | After seeds 1774 and `9 --at-risk` failed, it ended the freezes that a loss passed on, which could hide one that nobody ordered. That is undone. It gives up every spare seed, so it never meets relic-10's refusal. |
| `verdict()` of the process tests | It went on to the active keyset after a 12002, and so missed a keyset that was wrongly retired. That is undone. |
| assay-6's test, and the first promise | Both ask for less: a lock that names its keyset can be spent under another, as a coin of its own. Two readers agreed that each coin still clears once. The simulator never spends both. |
| roll-3's test | Weaker for two rotations by 0.5.0: no key then survives, where the third did. |
| quote-1's test; two of the teller | Narrower. The first no longer covers a withdrawal with an id. No test sees "All is well" on the status page. |
| `a_melt_whose_payout_is_lost_is_filed_once_by_its_retry` | It demands the filing that causes stitch-4. |
| `test_rotation.py` | Its coins lived 120 s, and expired in one run on a busy machine. They now live an hour. As strict. |
| `old_data/recovered.rs` | It now gives `--without archive` for its relocated archive. As strict. |

## After `2aecc56e`

Testers (models) who wrote none of these changes compared them by reading. `was_ended_by_loss` and the operator's thawing are gone, and `verdict()` is as it was, since a loss opens no keyset.

| Check | Verdict |
|---|---|
| Simulator, `keep_refund` | Looser than it need be. After a loss, with two melts of one quote, the retries of one melt may get different passwords. |
| Simulator, the log's judge | A balanced claim with fillers counts as no spend, by the product's own `is_filler`, even with no loss. It was not shown that the simulator ever mends a spend. |
| Simulator, `Written` | As exact, but it calls the product's `is_remedy`, so it cannot notice a missing command. |
| `a_refund_is_the_same_after_a_revocation_…` | Looser for a rival history: it compares only the deposit. |
| The sweep of a melt's losses | Stricter, but it no longer has a quote with its owner's password. |
| crank-1's tests | Stricter for nodes that return. None has a `--store-backup` folder with only remedies. |
| `a_snapshot_does_not_bring_back_a_replaced_key` | It waits for the server's swap, and demands more. A marked test has the case with no coins, and none has that with no bank. |
| basket-1's test | Expected to fail again, since its fix was undone. |
| CI's chaos | Less strict: [most stalls are timed in memory](bugs/chaos-4-a-failure-in-ci-that-left-no-trace.md). |
| `restore_unnoticed` | It repeated `recover` after any failure. It now does so only if a node did not answer, as the reader advised. |
| Simulator, five narrowed excuses, and deputies | Stricter, but a node's offer as deputy is forgotten once it leads that term, even if no disk went back. |
| Chaos, doubtful payouts | They are now read in three scenarios even if the zone rejoins, so an unanswered melt may be on that list in place of the feed. |
| Simulator, `read_disk` and `lacks_origin` | Each has one more excuse, and both are narrow: a store that the operator gave up by name, and a recouped coin whose origin is across an excused fork. The mutants were not run on them. |
| weft-1's test | It demanded that a last replica with half a tail become a source, which was cleat-1. That is now demanded only once the others are given up. |
| `175 --market` | CI expects it to fail, as scan-3. |
