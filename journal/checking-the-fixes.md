# Checking the fixes, and the tests that changed for 0.4.0

Each group of fixes went to a tester (a model) who had not written it, for about half an hour on real processes. Each tester also read the tests that
those fixes had changed. Every one of them found something, and over half of the finds were made by a fix.

| Fixes | Finds | What held |
|---|---|---|
| Signer and treasury commands | signer-1 to 5 | 7,000 raced pairs of locked twins, and 110,000 recorded requests under faults and recoveries |
| Wallet | purse-1 to 7 | About 830 payments under loss, kills, freezes, rotations and upgrades |
| Wallet, second round | till-1 to 6 | Upgrades from all three releases across a rotation |
| Gateway | door-1 and 2 | 67,000 recorded requests under faults, and 30,000 awkward HTTP/1.1 requests |
| `recover`, runs and `apply` | rescue-1 to 4 | 84 random rounds of disk faults, and 14 forks |
| Stores' repairs, hung disks, `status` | disks-1 to 4 | About 90 rounds of damage, and 44 runs of `apply` under faults |
| Deposits and payouts after a loss | ledger-1 to 3 | 559 deposits and 117 payouts on an upgraded bank, under 16 kills |
| The hold, and the later fixes to `recover` | vouch-1 to 6 | Restarts, rolling reboots and upgrades under load with no needless hold, seven power cuts during replacements, and 25 random restores |
| The fixes of those finds, on commit `3248299` | final-1 and 2 | |

Before the fixes, three testers of 0.3.0 found clients-1 to 12, core-1 to 5 and tools-1 to 9. The first recorded 345,123 requests under about 2,100 faults.

**No tester has tried** the fixes of door-1 and 2, disks-2 and 4, vouch-1 and api-9, nor that of half of log-7. Those of rescue-1 to 4 had little testing.

The finders' scripts were [run again](the-finders-scripts.md).

## What the fixes cost

The first timing was of commit `08f7837`: 57,188, 54,793 and 57,083 one-coin payments a second, against 52,238, 54,854 and 59,647. The medians of CPU time differ by under 1%, which is inside 0.3.0's
own range. Without cryptography, which did not change, a wallet-shaped payment took 536, 548 and 549 µs against 533, 518 and 513, so there may be 5% more
work there. The worst p99 at 6,000 a second was 12.9 ms against 12.4. That was measured before the hold, which adds one test of a flag to a sequencer's turn.
The second was of `eeaf74cd`: 59,694, 57,267 and 59,793 a second against 49,823, 59,568 and 59,712, with one p99 of 112 ms. Its CPU totals were again within 1%. The gateway's share was 54, 52 and 51 µs against 51, 50 and 49, so it may do 4% more.
The third was of `32f94a8c`, on a noisier host: 42,244, 48,627 and 44,634 a second against 38,550, 47,369 and 49,847, with the gateway's share 5% higher in the median.
The fourth was of `e359dfa1`: 54,818, 64,731 and 54,684 a second against 43,708, 52,424 and 57,080. A wallet-shaped payment took 2% more CPU in the median, and the gateway's share of a plain one 3% more.
[Another entry](past-measurements.md#against-release-030) has the fifth, of `d159566e`, with the lane for large locks, the hold on mints and the new windows. Its medians are within 2% of 0.3.0's, but for a lower p99.
Locked payments, marked sales and failovers at peak were not timed.

## Verdicts on changed tests

They are from reading. Tests that are not listed were found to be as strict as before, or stricter.

| Test | Verdict | Since |
|---|---|---|
| A replaced treasury key cannot issue | Lost the check of the message | Put back |
| A deposit is repeated under a replaced key | Expects 4 where it had 0 | Stands: no status 0 comes without a mark |
| The judge's grounds for refusing a twin | Would excuse a refusal that came before the twin committed | Narrowed: the twin must have committed |
| The simulator's limit on a message | Allowed 4 GiB for all | Put back for all that do not grow with age |
| The backlog of an outage; a request held for 55 s | No longer reached their subject | Put back. One then failed, and the gateway was mended. |
| A node changes its port | A second `apply` hid disks-2 | disks-2 has its own test |
| One bad block on a full disk | No longer covered closed epochs | disks-4 has its own test |
| The wallet's upgrade, and its scan behind expiry | Forged a stamp; never checked the final 0 | Stricter after purse-3 |
| The market's rule for fires | Spared the sales of till-4 | Put back, when the fix of wallet-known-15 was undone |
| The reports of lost payouts | Exact numbers are checked only for a bank with no payouts | Stands |
| A gateway cannot change or hide a payout | The third lie fails on its expiry alone | Put back |
| The judge's excuse for a refused acknowledgement | Any earlier fork that is unsettled excuses it | Narrowed: the other side must have spoken during the call |
| The judge's `Salvage::outdone` | Excuses any source that had got further, even an empty one | Left only for a source that may not [glean](gleaning.md) |
| Tests that cut all power | As strict: they gained the operator's answer | |
| The simulated operator, the sequencers' random test, and an interrupted upgrade | They answer any hold, so a needless one can pass | The first two now fail on a hold without a cause. The upgrade's stands: nearly every run of it reboots all three. |
| The market drops a payment whose payer chose to let its coins expire | Added after seed 175 was stuck on a right "not enough money", so the test was wrong. It is as strict on money, but takes such a wallet's word for the shortfall, also for a repeated invoice. | Narrowed: it goes by the log's expiries and the payment's amount, and not for an invoice that has a token |
| Whether a lock opens | As strict. It took "not yet" for an answer and changed its outputs, and failed once on a busy machine. | |

## The second round of fixes

Three testers (models) of commit `e3cb804` found shop-1 to 11, desk-1 to 8 and tally-1 to 3. One recorded 572,667 requests under 1,401 faults, with overload, wrong
clocks, lost disks, changes of members and all three rotations. Outside stated losses no coin was honoured twice, and no retry differed.

| Fixes | Finds | Made by a fix |
|---|---|---|
| Vouching, log time, late marks and a fork's payouts | late-1 to 3 | late-1 and 2 |
| Marks on sales | sale-1 to 5 | All |
| Gleaning, and the changes that a recovery keeps | glean-1 to 4 | glean-1 to 3. The gleaning of forks was undone. |
| Wallets' copies, and the gateway's queues | lane-1 to 5 | lane-1 to 4 |
| The fixes of those | copy-1 to 4 | copy-1, 3 and 4 |
| Whom sequencers hear, and `recover`'s verdict | roll-1 to 4 | roll-1 to 3. Signers as witnesses were undone. |
| A record on `eeaf74cd`: 210,735 requests, 747 faults, four upgrades from 0.3.0 and five accepted losses. Every checked promise held. | audit-1 | No |
| The fix of roll-1 | witness-1 | No |

So 20 of those 27 finds were made by a fix, and 12 of the 20 by fixes to the wallet. There, most rules for one more kind of backup broke another kind.

**Only read, or not tried:** the fixes of disks-1, reports-5, log-7, desk-3, 5, 7 and 8, treasury-known-core-9b and shop-11, and a backlog that goes to any signer.

The testers read the tests that those fixes changed. These are weaker than before, and stand:

| Test | How |
|---|---|
| The judge, on a source with another history's records | Excuses all records of those slots, and takes the store's word that they are foreign. Since narrowed: the store must have been fed an entry that the history lacks, and one that only idled on a fork is not excused |
| The judge, on a removed sequencer's log | Would also excuse a newer sequencer that was never revoked. Since narrowed: some history must have revoked it |
| The market | Ends a seed early if a stop of the bank can have cost coins. A search now fails if more than about one in 40 end so; none of `0..200` did. |
| `two_zones_that_cannot_reach_each_other_are_no_spare`, and fork-known-5's on real processes | Could pass without their fixes. The first now demands its reason, and the second stores and signers whose disks have no mark of the spend. Each was then seen to fail without its fix. |
| leads-10's | Became a unit test, which was seen to fail without the fix. On real processes only timing would tell, since the old code catches up in under a minute. |
| The narrow line's, and the lone zone's | 180 s for 45, and it was seen to fail at 180 s without the fix; avoids the log's last spend, which is log-7 |
| desk-1's; a token beside a scan | Leave out roll-3 and copy-4, which have marked tests |
| `a_restored_or_copied_payee_never_repeats_an_invoice` | With marks it expects a good token to be refused |

The changes to `lost-reply`, `empty-range` and the judge's doubtful payouts were found as strict as before. So was that to `saturate`, though its reader notes that a stall of the bank's own is not ruled out.

## The third round of fixes

Three testers (models) of commit `d9e5069e` found vault-1 to 8, mart-1 and 2, and steady-1 and 2; steady-1 is vault-3 again. One recorded 248,399 requests under damaged files, full disks, power cuts,
540 elections and moved ranges, with no lost spend and no wrong answer. It extended an earlier checker, and did not write its own.

| Fixes | Finds | Made by those fixes |
|---|---|---|
| [One rule for a paid invoice](paid-once.md), `balance`, scans | stall-1 to 8 | stall-1 |
| The fixes of those | branch-1 to 5 | All. Four went when the fix of stall-4 was undone. |
| [What proves that nothing is lost](what-proves-nothing-lost.md), markers, gleaning, a lone zone | proof-1 to 3 | proof-1 |
| Locks, notes, acknowledgements, proxies, the alarm | latch-1 to 4 | latch-1 and 2 |
| Backups of replaced stores, the log's version | heir-1 to 6 | heir-3 and 6 |
| The gateway's floods | queue-1 and 2 | queue-1. The fix of load-4 was undone. |

The fixes that deleted a mechanism held best: no tester broke the rule that only current logs prove anything, apart from a dry run that skipped it. Those that gave the wallet one more thing
to guess from its folder made five new bugs at once, although 2,100 random histories had passed over them.

The testers read the tests that these fixes changed. These are weaker than before, and stand:

| Test | How |
|---|---|
| Most unit tests of `recover`'s plan | They leave out the doubt that lost logs now cause, so as to go on checking bounds and sources. A table of 125 states checks that doubt. |
| `recover-killed` and `recover-raced` | They accept a loss of 0, so only the simulator still kills a recovery that proves that nothing is lost. |
| roll-3's | It demanded the newest treasury key, and now demands that neither works, since a fork gives the same answers. |
| The judge, on gleaned entries past a log's commit | They are judged only if they are ever committed. |
| `queries_after_rotations_go_together_if_they_begin_together_and_otherwise_take_turns` | It reopens the wallet in each round, since one that stays open no longer probes. |
| `long_heads_that_never_end_give_way` | It can pass without an eviction. |

Seeds that nobody had run: 5,100 with a forced disaster on `d9e5069e` found sim-7002688 and sim-7004631, and 5,400 on `77a663b7` found nothing. Of 1,500 market seeds on `77a663b7`, one failed: 7201002.

## The fourth round of fixes

Three testers (models) of commit `845bcd64` found purse-1 to 4, crate-1 to 5 and tape-1 to 3. One checked 18 records: 523,000 requests, 1,815 faults and 37 accepted losses, with upgrades, rotations and power cuts.
Outside stated losses no coin was honoured twice, no retry differed and no refusal was contradicted. Its checker caught 43 of 43 doctored records. Its rules on time failed in several runs while the machine's load was 200 to 1,000,
and it did not prove each of those to be starvation.

| Fixes | Finds | Made by those fixes |
|---|---|---|
| Signatures in any order, markers in containers, `--store-backup` | bolt-1 to 5 | bolt-2 to 5. The fix of vouch-5 was undone. |
| [Recorded sales](recorded-sales.md), a payer's backups, HAProxy | stub-1 to 5 | stub-2 and 3 |
| Replaced machines, slow elections, a returning zone, starved sequencers | hinge-1 to 4 | None, but each is a fix that stopped short |
| The sealed source, keysets in the vault, the lane for locks | seal-1 to 3 | The same |

bolt-1 was the worst: one empty disk let spent coins clear again with `status` green. It came with [gleaning](gleaning.md), two rounds earlier, and no seed had shown it.
The bank's record of sales ended eight bugs that three rounds of rules in the wallet had only moved about. 3,023 sales with 7,376 rivals, under 35 kills and pauses, sold nothing twice.

The fix of slow-resume-1 passed 1,680 fresh seeds, and then stuck in three of CI's 2,000 (sim-1497). The two marked trials under load also joined CI's turns by mistake, and used up its allowance of misses.
In that run, on `fe711d05`, one ordinary trial missed too: starved signers with a zone down still had a p99 of 679 ms from 2 s after the overload. It was not traced, so `--slow-max 4` stays.

The testers read the tests that these fixes changed. These are weaker than before:

| Test | How |
|---|---|
| Chaos's `is_only_in_doubt` | It asks again after a verdict that omits a running node, which could hide an omission that comes and goes. |
| The bound on a lock's work | 98 checks for 14, on purpose. |
| heir-2's | It gives the backup with `--store-backup`. |
| copy-4's and sale-5's | It runs only at a bank without marks. |
| The market's judge | It accepts "untraced" from any payer, so it would miss a needless one. |
| The judge, on an interrupted recovery's loss | It also excused a wrong `may_be_whole` after a finished recovery. Since narrowed, though a later reader doubted that the narrowing adds a check. |
| The judge, on a repeated order | It also excuses an unasked store of an older generation than the parent's, and the order to a second voter counts as a repeat. It is stricter on first orders. |
| A backup with damage | It no longer covers damage that is first met while the records are read. |
| load-2's marked test | Its sequencers are four times as slow, since the usual trial now passes. |

The judge still demands nothing of a revoked sequencer's log, so it cannot guard crate-1.
Of 4,800 fresh seeds with a forced disaster on `845bcd64`, three failed: sim-8001985, sim-8003227 and sim-8003281.

A last tester of that round, on `905bfb04`, found reel-1 and 2. It checked 8 records with 234,354 requests and 1,430 faults, in which every checked promise held, and its checker caught 47 of 47 doctored ones.
It only read the fixes of `2a4d55e1`, `87af9f4d`, `bc5f5319`, `87852a5a` and `a86d56dc`.

## The fifth round of fixes

Three testers (models) of commit `6a2b88d0` found ledge-1, coin-1 and 2, and keep-1 to 5. A fourth traced their loose ends to short-1 and 2, and a fifth, who [ran the scripts again](the-finders-scripts.md), found again-1.
One checked 19 records: 688,000 requests and 2,450 faults, with no lost spend, double spend or false refusal. In two of them `status` said "no working gateway" while links were reset many times a second, which was exempted and not traced.
Five of those finds were symptoms that earlier testers had seen and not traced.

| Fixes | Finds | Made by those fixes |
|---|---|---|
| Missed stores, the vault's view, backups that serve twice | sift-1 to 5 | sift-2. Three others are fixes that stopped short. |
| [Recorded payments](recorded-payments.md) | note-1 to 3 | note-2, and half of note-1 |
| The hold on mints, windows, the poll for a leader | gate-1 to 4 | gate-1 and 4. The fix stopped short of gate-2. |
| The fixes of sift's and note's finds, and of keep-5 | strand-1 to 3 | strand-3. The others are fixes that stopped short. |
| The fixes of gate's finds, and of evict-1 | close-1, and the rest of evict-1 | Neither. Both are fixes that stopped short. |

That last tester also checked the release's code, at `dda0e3b3`: 14 records, with 249,000 requests, 1,241 faults and at least 13 accepted losses. No rule broke, and the checker caught 55 of 55 doctored records.
A fifteenth was cut short. It used an earlier tester's checker, which leaves out unlinkability, wrong clocks, bounds in time, overload, bad bits in a log, memory images and rival histories.

The worst news was about a test. `Paid::still_stands`, which over 30 checks on real processes share, sent the retry before the rival spend. After an accepted loss the retry would write a lost record again, so the check
could not see that loss. The rival now goes first, and every test still passes.

The testers read the tests that these fixes changed. These are weaker than before:

| Test | How |
|---|---|
| The judge, on a held mint | It excused one in any recovered generation. Since narrowed to one that begins with mints held, but it would miss a hold that outlasts `resume-mints`, or a missing one. |
| Two take-backs in `paid_once.rs` | They make only tokens without a name, since a second named one is impossible. |
| bolt-3's marked test | It covers only what is left of that bug. |

On `6a2b88d0`, one of 3,800 new seeds with a forced disaster failed (sim-9101988), and one of 660 of the market (coin-1). [Another entry](past-measurements.md#the-simulators-searches-for-040-and-030) has the later searches, which fell short of the
20,000 plain, 5,000 market and 25,000 forced seeds that we had aimed for.

The market's judge now wants a cause for each "untraced", though nobody has seen it catch a planted fault. The simulator never checks which stores `recover` names as missed.

**Only read, or not tried, by a tester:** the fixes of sim-9101988, sim-1060 and short-1, and the new windows beside a crowd. The benchmarks of load-1 to 6 were not run again, nor the [broken rules](../crates/checks/sim/mutants/README.md).
