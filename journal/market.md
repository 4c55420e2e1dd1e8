# A market whose users lose their wallets and cheat

## The problem

A million simulated payments had passed with no disagreement, and the wallet of 0.1.0 still lost money in half a dozen ways. Its
simulated users never restored a wallet, had perfect clocks, collected or settled every token within seconds, and were honest. The
judge added up the amounts of invoices, which works only while nobody forgets one and there is no fee.

## The judge

The judge was written from the wallet's promises, before the mended wallet existed. It asks a wallet for nothing but its coins and
what it would tell its user.

| Question | Rejected | Chosen |
|---|---|---|
| Who should hold what | The sum of invoices that the log shows paid. A restored payee uses other outputs, and a restored payer may spend half a token. | Every swap that a wallet sends is recorded, and the log says which committed. A user holds its funds, less the fees of its swaps, plus or minus each token that a payee spent. |
| How past payees steal | Every known secret with every known blinding factor: some 400,000 points a run. | They ask the bank to restore the pairs that came together. The simulator also looks at every coin that reaches a wallet or a token, and no part of it may be known to them. That covers every pairing, and a reused blinding factor alone. |
| How coins come to expire | Coins of a few seconds, as the standard clients have. No wallet could look after those through the bank's faults. | One seed in five has coins of 36 to 42 s, so that the last tenth of their life comes after the faults. |
| When a wallet is lost | At any instant. Locked coins whose token was never shown are then gone, whatever a wallet does. | Between commands, or in a fire that spares only what the manual says words cannot restore. |
| Words that 0.1.0 used | Running that wallet too | The treasury signs and spends the seed's first counter, and past payees are given the next 250. |

The judge excuses three things, each of which the manual states. A restored wallet counts the coins of its own uncollected token until
it meets them spent. A coin that costs at least its value to swap may be left where the words do not find it. And a wallet that was
rolled back unawares, with nothing to collide with and no rotation, is scanned by its user.

## On the wallet of 0.1.0

We ran 160 seeds against the old logic with every check made to report and carry on.

| Fault | Seeds that showed it |
|---|--:|
| A token received twice is "cleared" both times | 160 |
| A missing lock is not reported | 102 |
| One token is taken for two invoices | 99 |
| A lock runs by the payer's clock | 86 |
| A wallet holds a coin that a past payee knows | 48 |
| Past payees restore such coins from the bank | 15 |
| An invoice is repeated | 16 |
| An old copy never finds its later coins | 19, and 14 more ran out of money |
| An abandoned token expires | 12 |
| Small coins stop a payment at a fee of 2,000 ppk | 8 |
| A restore stops at abandoned invoices | 4 |

Each is now a mutant in `crates/checks/sim/mutants/market.toml`, as are the rules that make an old copy safe. The counts are one draw.

| Rule | Seeds needed | Failed check |
|---|--:|---|
| `LockedCoinsAreRandom` | 2 | `Burned` |
| `LeakedCountersAreLeft` | 6 | `Burned` |
| `RepeatIsNamed` | 1 | `DoubleSpend` |
| `OneInvoiceEach` | 4 | `DoubleSpend` |
| `InvoicesLeaveNoGap` | 1 | `Burned` |
| `InvoicesDiffer` | 26 | `Contradicted` |
| `TokensComeBack` | 13 | `Burned` |
| `TakingBackIsSaid` | 13 | `Burned` |
| `ExpiredIsShown` | 13 | `WrongAnswer` |
| `LockByBankTime` | 2 | `WrongAnswer` |
| `ShortLockIsSaid` | 1 | `WrongAnswer` |
| `AnyChoiceWillDo` | 2 | `Burned` |
| `SiftBeforePaying` | 57 | `Burned` |
| `LookBeforeReceiving` | 369 | `ValueCreated` |
| `SurpriseStartsScan` | 2 | `Burned` |
| `ProbeAfterRotation` | 44 | `Burned` |
| `ScanDropsSpent` | 5 | `ValueCreated` |
| `RandomCoinsAreMoved` | 6 | `Burned` |

## What it found in the mended wallet

Nearly all of it came from one backup that the first plan did not cover: a snapshot, which nothing marks as a copy.

- **A rolled-back wallet repeats itself exactly.** The same coins, counters and amounts make the same swap, which the bank answers as
  a retry. A second payee was handed the first one's coins. Seeds that use only one or three amounts make this common.
- **It may never be refused.** If its lost self had only received, and the keyset has rotated, no swap collides.
- **Spent coins came back into the purse** by five routes. Each was a deal that held coins while a scan or another deal learnt that
  they were spent, and then put them back. We mended four one at a time. The purse now remembers a spent coin while any deal holds it.
- **The probe after a rotation missed holes** in the counters. Once mended it took the wallet's own swaps in flight for another
  copy's, and scanned. That showed first as one slow seed, so a scan without cause is now a failure by itself: it shows the bank all
  that a wallet has held.
- **A cut-off gateway guessed the time** from its own steady clock, and dated locks 13 s into the future.
- **A lock was dated from a log time that had just gone back** with the sequencers' clocks, by up to a year, so it opened when they
  were mended. The leader reported the present only while it knew of a lag, and that report is a second old. It now always reports it.
  A new leader that cannot yet do so was the second route, and its gateways now say that their time is not current.
- **One sequencer with a wrong wall clock and a fast timer dated locks 16 s ahead**, when it heard only one peer. It now gives no time then.
- **A token expired while log time caught up.** The last tenth of its life passed in a second. Deadlines now count the lag.

## The million

Seeds `0..4100` made 1,019,000 payments, at 4 s a seed on a crowded machine. No check of money failed. In 23 seeds the run stopped
at a lock that was dated ahead. Five had no time server, and pass once the lone sequencer above gives no time. The other 18 had a fast time server. In those that we traced the sequencers had rebooted under it,
which the bank cannot tell from an outage; the judge now allows that, and counts coins that stay locked as their payer's. With those two
changes all 23 pass. The wallet has changed once since, to count the lag: a mutant's run had met that case by chance.

## What we got wrong

- The mutant that stays on leaked counters passed 186 seeds. We had leaked 12 counters, and a restored wallet's first invoice skips
  200, so it nearly always stepped over them by luck.
- Simulated clients gave up on any request within a second, and a slow bank needs two for a restore of 1,000 outputs. They now wait
  longer for those. The links to the bank also heal with the last zone, by 30 s, where they used to stay bad to the end.
- Two failures of the mutant `LookBeforeReceiving` were not its doing, though their seeds pass without it. A mutant shifts every later
  draw, so read what failed before counting it as caught.
- We first failed an old copy for saying "not paid" of a payment that it knew only half made. It cannot know better, so its user now
  takes that payment back with the token.

## It did not hold on a later bank

The million ran before stores paced their reads and gateways charged their clients. On the bank of commit `f374d81`, 239 of 5,000 seeds
failed. Just before those changes 1 of the first 160 did, and after them 6. We suspect that restores became slower in the simulator's tiny
stores, but a slow bank must not cost a wallet money, so each kind needs its own cause.

| Failure | Seeds | First |
|---|--:|--:|
| Stuck | 111 | 95 |
| Coins were left to expire | 57 | 102 |
| A user holds a coin whose secrets a past payee knows | 45 | 195 |
| A user holds less than it should | 16 | 125 |
| Others | 10 | |

Most of those were the wallet's fault after all: it [waited for a slow bank](slow-bank.md) while its coins expired. "A past payee knows"
was mostly a payer's own expired token, which now has its own words.

## Made strict again

Three parts of the test had been made easier after it failed.

| Part | Had become | Now |
|---|---|---|
| How far ahead a lock may be dated | Seven days, with a time server | 68 s at most, and 8 s unless the bank has reason to err |
| The time-out of a restore | Three times that of other requests, and 10 s once the bank was healed | 100 to 1,000 ms, like any other |
| Bad links and dying wallets | Ended with the bank's faults, in any seed with a scan or expiry | Links stay bad to the end, and wallets die until trade has ended. Seeds with coins of 36 s are as they were. |

We tried bad links in those seeds too. The last tenth of such a coin's life is under 4 s, and a take-back is three round trips, each lost
about a third of the time. In seed 82 a run of lost requests used it up. Taking tokens back sooner would have changed the product to
suit a toy schedule. So those seeds stay, since only they make coins expire behind a scan, and a further tenth of all seeds have coins
of 80 s and bad links throughout. A payee is also no longer excused when its invoice's keyset stops issuing.

At commit `90af289`, seeds `0..1500` and `2500..5000` made 997,000 payments, and 8 failed. The other rows are from runs before and after.
A change to any role shifts the draws, so a seed fails only near the commit at which it was found.

| Seeds | Whose | Cause | Mended |
|---|---|---|---|
| 4420 | The wallet's | A [snapshot from the middle of a scan](old-wallet-copies.md) missed 1,024, which expired. | Yes |
| 208, 261, 265 | The wallet's | A scan for a copy's work crossed 3,000 counters in every keyset, on bad links. | Yes |
| 10018 | Both | Coins that were received during a scan had random outputs, and a freeze held up their second swap. The wallet looked idle, and was destroyed. | `receive` now warns, and the market waits. The words still cannot restore such coins. |
| 607, 2547, 3322, 4044 | The bank's | A leader's date for locks was out of bounds: 14 s or more too early, or 1 s too late. | The rule for dates has changed, and none came up in the next 2,750 seeds. |
| 499, 689 | The market's | Users stopped running their wallets when trade ended, and a token expired during a long closing. | Yes |
| 100 | The market's | It counted a wallet that had not yet heard from the bank, or of an expiry. | Yes |
| 3844 | The market's | A backlog of invoices killed a wallet at the end of each `rescan`, before its user saw that end. | Yes |
| 893, 959, 1482 | | Stuck. Each wallet asks about 300 outputs or more after each rotation, and a bank that is 16 times slow falls behind when that comes every few seconds. In 893 it also cleared almost nothing for 15 s with a zone lost, which we have not traced. | No |

Of the mutants above only `RandomCoinsAreMoved` has been hunted again, and seed 14 catches it. The new `InvoiceOutlivesKeyset` and
`CopyKnowsItsOwn` fail seed 0.

## The last searches for 0.3.0

Two of 5,000 seeds failed shortly before `394a177`. All 5,000 then passed at `e091afb`.

| Seed | Whose | Cause |
|---|---|---|
| 1221 | The market's | A user who never refreshes had coins expire in the 0.4 s between the count and the closing proof. Such coins now need no proof. |
| 3451 | The wallet's | Its queries after rotations [piled up](slow-bank.md#the-query-after-a-rotation) at a slow bank. |

## The searches for 0.5.0

| Seed, at f30bd4bc | Whose | Cause |
|---|---|---|
| 243 | The market's | A wallet called a token too late, and was then restored from its words, which hold no offer. The token came again, and its swap had no expiry. Only the merchant's server makes offers, and it takes no token for a lost one. The market's shops now give the terms again first, as its shops must, and the judge's excuse for late tokens is gone. |

At d4b64d27, seeds `2000..2500` all passed.
