# Checking the tests that changed for 0.5

A model that had written none of these changes reviewed them up to commit `36f82c5f`, **by reading alone**: it built and ran nothing. It read
the diffs of the simulator's judges and of the market's errands, and those of the other tests named here. It compared the wallet's tests with the manual by
their names and by searches. A second model, which had written none of them either, read `addf2734` and the later changes up to `cabc5b70` in the same way.
[The last such check](changed-tests.md) says why this is done.

## Looser, and not justified, at the first reading

| Change | Why | What would restore it |
|---|---|---|
| In the market, an interrupted `send` without a name is seen through, three times in four (`9b85c0f5`). | It was changed after six seeds got stuck. 0.4.0 passed with a user who just sent again. No command prints the token of such a payment, so a real user must settle it and send again, and the version before that commit did just that. | Drop the branch on `% 4`. If seeds then stick only because a commit takes more writes, scale `WRITES_MAX` by the measured writes of a payment, so that wallets die as often for each payment as in 0.4.0. Or give the wallet that command. |
| A payer may say "back" of a token that was never handed over. | Seed 40's case is right, but the judge does not ask for its cause. A wallet that took new tokens back at once would pass. The final count still shows any lost money. | Accept it only if keysets expire in the run, and the payment's deadline has come by log time. |
| No test reaches `Ending::Unproven`. | Five assertions of it went with `paid_once.rs`. Four paths still end so, and the manual promises "untraced" for a swap that had no answer until its keyset was archived. The market only forbids it. | A test each for a sale, a payment, a take-back and a withdrawal. |

Smaller gaps: the mutant `StoreWindow` was refitted and not run, so nothing shows that it is still caught. No test was found for the wallet's `--ca` or `deposit --quote`.

## At the second reading

| Change | Verdict |
|---|---|
| The branch on `% 4` is gone (`80426c80`). | Restored. The user settles the earlier payment and sends again. |
| `WRITES_MAX` rose from 600 to 900. | **Not shown to be as strict.** The ratio is right: 600 / 50 is 12 payments a life, and 900 / 76 is 11.8. But the 50 is a comment from the market's first commit (`2ddf8814`), and we found no measurement of 0.4.0. If a payment took more there, wallets now die less often. Counting 0.4.0's writes would settle it. |
| "Back" with no token shown needs the last tenth of the token's life. | Mostly restored: a wallet that took new tokens back at once now fails. It goes by the later of log time and the true time, though the wallet reads no clock, and it skips forgotten payments. |
| `Ending::Unproven` | **Half restored.** `signed_outputs_prove_nothing_of_a_token_whose_keyset_is_archived` reaches it for a sale and a take-back. No test does for a payment (`paying.rs`) or a withdrawal (`treasury.rs`). |
| A lot from an unfinished recovery's log is judged as a tail (`addf2734`). | **Right for its case, but wider.** It applies only to a backfill whose last mark no history holds, and the lot is still checked if one comes to hold it. But "has begun" asks only whether the generation is at some branch's *head*. One that ran, and that a later recovery continued, counts as never begun, so its log could call an uncommitted entry committed in a lot and not fail `LogsDisagree`. It now asks whether that generation ever committed, which closes that. No test stays. |
| `clocks.rs` expects "do not run that" and "Disks were restored" in place of `--accept-loss` (`c91391ad`). | As strict. The text changed on purpose, and the checklist that it names leads to `--accept-loss`. The exit code, the time, the refusal to clear and the recovery are asserted as before. |
| `chaos` takes "as after a power cut" for a declined recovery (`9167e19c`). | Follows the same change of text, and it must still call the loss unknown. It was not run. |
| sale-6's first sale is on other outputs (`c150d81f`). | Stricter: the old form could not fail. |
| The mutant `ReadPastLoss` is hunted by a unit test, and no longer by seeds (`c91391ad`). | It states a gap: no seed that was tried reaches that rule. |

`StoreWindow` has still not been run since it was refitted.

## Looser, because the promise changed

| Change | Why it is right |
|---|---|
| The salvage judge asks nothing of a running node that is revoked or refused. Before, only such a log's records were excused. | [Its folder is read instead](../docs/recovery-rules.md#folders-and-removed-nodes), and the judge holds a recovery to the folders that it was given. |
| It excuses records of a term that was written twice unnoticed, a rotten disk's incomplete slots, and a tail that has a rival or a false proof against it. | Each is tied to that state. Otherwise it is stricter: it reads disks and not reports, demands the records of every history, and forbids invented outputs. |
| Pooled spends count as lost for the crowd's judge, and a recovery that mixed histories counts as having foreign records. | They came from another history. The books are still exact for the log's own claims, and raises are left to the audit. |
| The operator may recover for a store that keeps unpooled records. | A stop by design. It needs a loss, a fork or an earlier pooling, and the store's own alarm. |
| A node whose syncs take over 16 ms is not well. | Slow jobs have the same bound, and ordinary seeds have no such syncs. But many spread seeds have them throughout, and so say little of whom a recovery must hear. |
| Two clock tests allow log time to be 52 s behind, not 2. | It now [keeps to one slow clock](../docs/time.md), so that no lock opens early. The allowance is that clock's error, and one test mends it and demands the old bound. |
| An old release's melt is compared without `method` and `payment_preimage`. | Both are new. Every other byte is compared, and all bytes if the old answer had them. |
| The tests of a resumed image and of a melt paid twice have an archive. | Both were expected failures. They show the fix only with an archive, and the first only for a spend that has reached it. Without one, both remain limits. |
| The unit tests of flow no longer bound a visible queue at 30 ms. | The window that steered by it is gone. The bound on an unseen queue fell from 400 to 280 ms, and the store's test keeps its mean of 35 ms. |
| A stalled signer gets 1 to 128 payments, not exactly 128. | The upper bound is the same, and the count may not grow. |

## As strict

- **A rescan carries on after a crash.** The command did so in 0.4.0 too, so the old user was wrong.
- **An order that could not start is given again after 1 s.** It must still end, and a refusal by the bank fails the run. The rest of the market is stricter.
- **The load's first fetch of keysets waits 2 s.** It comes before anything is measured, and 100 ms is one round trip now.
- **The distance trials start at their distances.** They are new, and no bound moved. No trial now judges zones that move apart under load.
- **The gateway's model signer and the store's test use the real flow control,** with the same bounds.
- **The crowd's judge** gains checks of sales and rejections, and loses an excuse.

## A new leader's inheritance

A new leader used to send back every claim that was read before its term. It now rebuilds its predecessor's table from the log (`leader/inheritance.rs`).
We found no double spend that this adds.

| Attempt | What stops it |
|---|---|
| A rival committed under the old leader, or in a tail that the new one commits | The leader's whole log is committed before it starts. Every write after the floor is in the table, and earlier reads are sent back. |
| A read from before a change of treasury keys, a rewind or a recovery | The floor stops there, as at every command but a step of time. |
| A read on a generation that was given up | The signer's tasks die with their generation, and the leader refuses overruled marks. |
| A read on a rolled-back or cloned history of the same generation | The claim carries a mark for each store, and the leader compares its hash. The floor is never below the first hash in memory. |

The last now rests on marks alone, where a new term used to be a second guard. A signer keeps only each source's furthest mark. So a fork's mark is lost if its store
is itself put back, and passes that mark on the other history while the claim waits, and no other source still shows the fork. A standing leader always had that gap, and it
needs two histories that both commit unnoticed, which is [a stated limit](../docs/promises.md#what-cannot-be-detected). We saw no test that sends a fork's read to a leader that was elected after it.

One change came after both readings. Two models traced its seed separately, and wrote the same fix. The market's judge now counts a swap that a recovery pooled as made. In `103 --market`, a
recovery kept a payee's swap from another history, both wallets rightly called it paid, and the judge, which read only the lead's log, found a coin too many.

The chaos scenarios `stray` and `frozen-stray` expected a returning zone to drop its spends and refill by itself. The promise is now the opposite, so they demand that
`status` fails and names `tallow recover`, run it, and only then expect health. Their record still allows no loss. A second reader found that looser: no service
was demanded after the recovery, and every lost coin had been spent again, so a recovery that pooled nothing would have passed. As it advised, they now demand service,
hold 30 lost coins back that must read unspent before pooling and spent after it, check the alarm's cause, and demand the exact deficit.

## A third reading

A model that had written none of it read `db486f78..c8a72cc8`. It ran nothing, so no hole below has been reproduced.

| Argument | Verdict |
|---|---|
| [Deputies](deputies.md) | No dropped commit or stale "unspent" was found, with changes of voters, old disks or the hold. **But** a verdict goes to the connection that last polled under the signer's id, and is matched by tag alone. Two copies of one signer's memory share tags, so one could sign on the other's verdict. The relay already had that gap. |
| [Locks in batches](locks-in-batches.md) | No hole was found in the weights, padding, ranges, shared combs or two rounds. The field arithmetic was not read. |
| [`at_risk`](at-risk.md) | **One hole.** An object that ends short of the log repeats the old limit, even if it holds the entry that lifts it. If the leader then dies, its heir commits without a hold while the archive still states a bound. |
| The refund secret | A reader of the feed gains nothing. **But** whoever made a quote can take the refund, though another melted it, and the promise said "only to whoever melted". |
| Deleting sales | Sound while time is right. After wrong clocks have deleted a period early, a name that was used in it can be paid again with no expiry. No key was shortened. |

| Looser | What would restore it |
|---|---|
| The observer excuses the alarm `HadExpired` in every run. | Excuse it only after log time has gone back. |
| The market's judge assumes that "too late" was checked when it was said, and a twin's is not. | Check it there too. |
| `PaidOut` counts as melted in any run with a time server. The check is new. | Require that log time jumped. |
| Sizing no longer asserts the filters' memory. | Pin that figure again. |
| An archived epoch's space is judged without the manifest and marks, after the old bound failed. | Packing explains it, but only a bound in bytes from 0.4.0 would show that no more is left. |

- **Stricter:** `a_keyset_that_only_another_history_opened_is_kept`, whose old case of one number for two keysets is a stated limit with a test; `stray`; the edge cases of signatures; sale-7 to sale-9; the load's polls; CI's trials under load.
- **As strict:** the three refill tests, whose forks now differ in hash as real ones do; the HTTP tests; packed witnesses; the tombstones' properties, now of every block; the order of a scan.
- **Changed with the design:** rescue-2's test, which shows a fix only with an archive and pins the refusal without one; farther signers; the planner's task and steps; the archive as the answer to a power cut; `verify` of an object without a chain.
- **Not shown:** `WRITES_MAX` is 600 again, but commits are cheaper and we found no new count of a payment's writes. Only the last result of the crowd's batches is judged. `OverloadOnLongSyncs` passes only with clients that wait 8 s longer than in its first draft.

## A fourth reading

Another model that had written none of it read the changed tests and four fixes in `c8a72cc8..a2a05bf8`, and ran nothing. It found no new wrong answer.
A retry of a swap that has cleared is still recognised before any name is judged.

| Hole | Verdict |
|---|---|
| deputy-1 | Closed. Other verdicts still go by tag, but cause only another read or a 503. A verdict that is ignored counts as lost, so its task reads again. |
| risk-2 | Closed. An object that states no limit releases only its own entries, and ends the hold only if the log has no limit either. |
| The refund secret | Closed by narrowing the promise. A summary in `openapi.yaml` and a line of the changelog still name only whoever melted. |
| expiry-2 and expiry-3 | Closed once time is back. **While log time is still years ahead,** look-ups miss the kept period, so a used name clears with no expiry or a later one, as before. A swap past its expiry gets 90003 and no 503 even if its period is deleted, which is true but hides that the name was used. |

The fix of expiry-3 has a cost that outlasts the wrong clocks. After a leap is put back, the active keyset's start stays ahead, and so do the extra look-ups. Until time catches up,
a query of over 819 names gets a 503 however often it is retried, or one of over about 315 after a leap of nine years. Smaller queries are served, but the protocol's page does not say so.

- **The five looser checks** are restored. `HadExpired` is excused for the rest of a run once a leader has noted the furthest time, and `PaidOut` once log time has spanned 30 days. We did not check 0.4.0's figures in bytes.
- **`a_name_that_was_deleted_under_wrong_clocks_is_not_used_again`** is stricter: the answers that it no longer accepts were the bug, and it adds a retry and a plain swap. But its rig is now told which period is deleted, so it no longer joins the rule of deletion to the signer's answer.
- **`an_epoch_is_deleted_soon_after_the_last_look_at_it_and_stays_so`** keeps its three assertions and their bounds. Its bank now trades, so it is narrower, as the design is: an idle bank deletes nothing. It has weekly keysets only, and so does not pin the default's 140 more days.
- **The test of the scrub's pace** has another workload and the same bounds, so that no merge finds the damage first. The other changed tests only gain assertions, or follow the new verdicts.

## The tests of late tokens

A model that had written neither change read d2f16e6e and 9a244459, and ran nothing.

- **The market's judge was wrong.** A wallet that is restored from its words is handed a bare token or an invoice's text. Neither holds the expiry, and the bank has no record of a refusal, so no wallet could refuse it again.
- **Its new excuse is wider than that reason.** It also holds if only the payer's wallet was lost, or if the payee was given the order's terms again. In such a run it would miss a payee that leaves the expiry out of its swap. Runs without a loss still catch that.
- **The tests of revive-1 and revive-2 are stricter.** The first demands the refusal itself on both ports, and that the token can be taken back. The second demands `paid`, where it took anything but a 404.
- **The merchant's trial is as strict.** Its payers now take `order_lost` as they took a 404, and also demand the same link afterwards.

## A fifth reading

A model that had written none of it read every change to an existing test, judge, checker or benchmark's verdict in `f30bd4bc..51a14a5c`. It ran only the tests that it restored itself,
and the engine's. It did not review new files of tests.

| Was looser | Restored |
|---|---|
| `passes_true_claims_without_the_exact_test` passed if `verify` never asked the combination. | It counts exact products: none for 128 true claims, and 128 for forged ones. It fails without that call. |
| The field of doubles had no check of `shl`, `neg_if` and `sub` at their bounds. | It has, and a wrong shift fails it. |
| The test of a held-up token (`40d846f3`) took any answer without a code for a 202, and any feed that ended rightly. | It demands the 202 and the whole feed. It may still try longer orders, if one expires before its swap is sent. |
| The crowd's judge excused 90004 throughout a run that lost a revocation, and the operator any refusal to revoke after a fork. | The first needs a bare coin and an earlier revocation, and the second a history on another seed. |
| `lossy.py` compared with what had cleared before the fault, so a bank that already lagged could pass. | It compares with the load again, unless `--overloaded` is given. |
| `lead.py --peak` leaves 9 s between faults, not 5, so none meets the last one's backlog. | Partly. A test runs `ReturnNearPeak`, which judges that backlog. Nothing strikes a second time during it. |

| Still looser | What would restore it |
|---|---|
| An archived epoch's files have no bound in all (`5fd61250`), after a larger ledger broke it by 13 bytes. Runs, growth and names are judged, but a manifest that is large from the start passes. | The old bound, plus the measured growth of the ledger since 0.4.0. |
| load-6 is open, but its marked test is deleted, since only 4 seeds of 300 now miss. The trial is unchanged, and the bug's entry lists them. | A marked test that searches further. |
| `catch_up.py` also excuses an audit's "which should have none". | Excuse it only in runs that make up such records. |
| The merchant's `insist` also repeats a 408 or 429, for 120 s and not 15 tries. The manual says to, but a needless 429 now passes most tests. | Repeat those only where tokens compete. |
| No test reaches `Ending::Unproven` for a sale, since the old case now rightly ends as expired. The code still has that ending. | Another case for it. |
| Trials under load share their coins across seeds. Each seed still has its own index key, timing and faults. | Nothing short of twice the time. |

- **Stricter:** the market's judge, which loses the excuse for late tokens; the merchant's trial, with partitions and refunds; the wallet's database, which may no longer panic and loses power inside commits;
  the tests of revive-1, revive-2, bit-2 and load-4, which must now pass; the example shops; the deployment's upgrade; old data's statements; `starve.py`'s slower link.
- **As strict:** the engine's moved boundaries, and `takes_claims_that_cannot_be_added_in_affine_form`, which was seen to reach the fallback on all four fields; a new leader's `ReadAgain`; the restored treasury with its vault;
  tombstones without spare memory; fresh keysets by the order of epochs; fees by keyset; the refitted mutants of the market, by reading; the setup's tests; chaos, in which batches take 2% of the turns.
- **Changed with the design:** six names for a swap; a shop that gives an offer's terms again before it takes a token; a new leader that answers the last poll, with a test on each side; the tests of
  the floor, now of each voter's syncs; marks under any of the bank's receipt keys; the HTTP fuzzer's floor of one 4 KiB buffer; sizes of 68.9 bytes and 231.4 TB; a load that begins no request after GOAWAY.
- **Not shown:** new moves and a start before midnight have redrawn every seed, so the fixed seeds and the mutants' counts are of other runs than before. Their ranges, and the checks that they do enough, are the same.

## A sixth reading, through 17f8f5bb

The archived store's bound, `catch_up.py`'s excuse and `lead.py`'s 5 s are restored. These are still looser, or only different:

- load-6 has no marked test, since too few seeds fail.
- The merchant's `insist` repeats a 408 or 429. No test reaches `Unproven` for a sale. Load trials share coins across seeds.
- In `suspects.rs` the flood is longer, but a forgery has 200 coins where it had 1,000. The old test now runs beside it.
- `bench/starve.py` starves a link at 30 Mbit/s where it did at 50, and its loads scale with that.

## Tests that could fail on a busy machine

Their author lists these changes. Nobody else had read them when this was written.

| Test | Change |
|---|---|
| An upgrade fails no request; a power cut ends within 10 s | The same assertions run alone at the end of CI. `cargo test` keeps each scenario, with retries or without the time limit. |
| The status page and Prometheus | Their payments may be retried. A new test without a browser demands that the page's server fails none. |
| Swaps in keysets of a few seconds | The swap is made again after 12002, if the active keyset has changed and the old one expires within an hour. Waiting for a fresh keyset only made the race rarer. |
| A signer's new port; a wallet's proxy | Commands that must succeed wait 2 minutes, not 3 or 5 s. |
| The example shops; a wallet's closed port | No port is freed and then relied on. |

Two looser tests are restored. The merchant's `insist` fails on a 408 or 429 that comes within the server's 8 s, except in its trial under faults, and a new test reaches `Unproven` for a sale.
