# scan-3: scans at a very slow bank outlast the market's time

**Found by** `tallow-sim 138 --market` at 939d792a, and traced at df8bf16b. The other 99 seeds of `100..200` passed.

**How it shows.** Stuck: a user who restored its words is still scanning at the run's limit. With coins that last seconds, the same overload can let one expire.

**The first guesses.** The bank is 16 times slower than usual, and clients wait 0.1 to 1 s for an answer.
1. A gateway's status queue had room for at least 256 units of work, which was 2 s here. Clients left before their turn: from 10 s to 60 s, under 3% of state checks were answered.
   Walks wait for the check of the purse, which once took 18 s. A patch, adopted only much later, shrinks that room.
2. The bank answers at most about ten restores a second, and 14 wallets share them, most of which seem only to be searching retired keysets. The scan gets one or two a second and needs dozens,
   while a new keyset opens every 10 s.

**Measured.** Each change was switched on at 30 s of the failing run, so that the seed was not redrawn before then. None of these runs ended its scan in time.

| Change | State checks sent from 50 s to 60 s |
|---|---|
| None | 5,249 |
| The shorter status queue | 1,400 |
| A search outside a scan walks one keyset at a time (not adopted) | 2,577 |
| Both | 288 |

From the start of the run, either change alone passes seed 138, and both together do not. It passes since the fix of scan-4, which made those searches cheaper. That may have ended this bug, or only moved the seed.

**Seen again** in `tallow-sim 83 --market` at 14e0dc2a, one of `0..100`, with the same slowness and schedule. A user restored its words at 102 s, and was still walking at 130 s. It was not traced, and later commits moved the seed.

**And as Burned** in `tallow-sim 41000086 --market` at 6da1c039, where coins last 36 s. The bank, 16 times as slow, was all but stopped from 15 s to 29 s, and had not worked off its wallets' queries at 66 s.
A token expired while its payer waited. From 45 s to 60 s a swap took 57 ms at a signer, but a status query 409 ms, and clients left 62% of those that were admitted.
We guess that queries wait behind restores for the signers' background threads.

| From 20 s, in the gateway's queues of queries | A coin expires, or a first token is refused, at |
|---|---|
| No change | 66 s |
| Less room | 45 s |
| Newest first under overload | 47 s |
| Both | 51 s |

From the start of the run either change passes, which shows only that it moves the seed. Neither was adopted. Next we would let small queries go before restores at the signer.

**Traced** in `175 --market` at 2aecc56e. It passed at 32d1b9f9 by the luck of its draws: both causes are in the code of 0.5.0.

1. **A scan waited for walks that were not its own.** It ends when no walk is left, and each keyset that retires adds the walk of a search. That happened every 6 s, most searches took longer,
   and they went before the scan's walks of expired keysets. This is [seed-3](seed-3-the-market-runs-out-of-time.md) again.
   Its test never asked for upkeep, so it missed the searches of the wallet's new core.
2. **Status queries waited behind whole restores,** not for the signers' threads as we had guessed, but at the stores, which serve bulk reads in order. A store held a read of six keys for 671 ms.
   Going by the code, a signer takes such a wait for a queue, and gives status queries its least room. From 20 s to 25 s, 37 of 2,517 state checks were answered.
   Stores also read each restore to its end, though two in three had lost their client.

**Fixed in part.**
1. During a scan, a keyset that has no walk left is searched only once the scan has ended.
2. A signer sends a large query to the stores in turns of 64 keys, so a small one waits for a turn of each and not for the whole. What is unsent when the client leaves is dropped.
   Turns that fit a store's window still travel in one read. Spends are not cut, and payments have their own line.

All of `0..200 --market` passed at 2d642c3c. Nineteen of those seeds have the slowest bank and expiring coins. That proves little by itself, since the changes move the seeds.

**Cost.** A lost copy's late coins in a keyset that retires during a scan are found after that scan. A bank that cannot do its wallets' work is still slow for all of them.

**Tests.** `a_scan_does_not_wait_for_the_search_of_keysets_that_retire_meanwhile` and `a_small_query_does_not_wait_for_whole_restores_at_slow_stores`.
`a_keyset_that_retires_during_a_scan_is_searched_after_it` guards the other side.

**Seen once more.** `175 --market` failed again at cb5dcc67 and 8aba36bf, as Burned at 54 s. A user's first token, of eight coins, expires before its wallet can swap it. The wallet is told so, and no answer is wrong.

A wallet checks a token's coins before it swaps them. This one asked 210 times from 16 s to 48 s: 175 tries got 503, and 35 no answer in time. In that span 584 of all 17,197 state checks were answered, while swaps cleared.

1. **The status queue outlasts its clients,** as first guessed. Its least room is 256 units, whatever the bank's rate.
2. **A check with receipts counts 16 times as much as one without,** though only a spent coin gets a receipt. So few fill a signer's room. Going by the code, a full queue also displaces the largest first.
3. **Searches still crowd out a scan.** From 60 s the bank answers about 15 restores a second, and 14 wallets get equal shares.

Each change below was switched on at 16 s, so that the faults were not redrawn. Any change redraws what follows, so one run of each is weak evidence.

| Change | That token's check is first answered at | The run |
|---|---|---|
| None | 54 s | Burned |
| The shorter status queue | 31 s | Stuck at 90 s |
| Status queries in order of arrival, and none displaced | 34 s | The same |
| Both | 34 s | The same |
| Newest first, and none displaced | 23 s | The same |
| Receipts count as nothing, which would let a client overload signers | 20 s | The same |
| That, and the shorter queue | 23 s | The same |
| Restores are not sent in turns | 33 s | The same |

In each stuck run the same user, who restored its words at 6.5 s, has not finished. None of these changes was adopted: none passes the seed, and each would move other slow seeds.

We suspected two recent changes. Without the turns of 43a13568, state checks fare as badly: 369 were answered from 16 s to 40 s, against 437. The overdue line of 440e98bd is never used in this run.
The simulator's wallets repeat a request within 200 ms, while real ones back off to 3.2 s, so real wallets would press less hard. The workload and the judge are unchanged.

## The three causes, removed

1. **Lasting overload shrinks the status queue's least room,** from 256 units to 6. The measured rate then decides. This has been tried only in the simulator.
2. **A payee asks for receipts only of coins that turn out spent.** A spent token costs one more round trip. Payers still ask at once, since their coins are most often spent.
3. **A search walks one keyset at a time, and rests.** From its second failure in a row it waits 1, 2, 4 and then 8 s of the bank's time, but never over a quarter of the keyset's remaining life.
   A scan does not rest. A resting search asks for the time, so that every driver sees that the wallet is not up to date, and none needs a timer.

| Direct test | Before | After |
|---|---|---|
| `an_overloaded_slow_bank_keeps_under_half_a_second_of_status_queries` | Fails | Under 50 queries wait |
| `a_payee_asks_for_no_receipt_of_an_unspent_token` | 12 units of work | 1 |
| `searches_leave_most_of_a_slow_bank_to_a_scan`, with 14 searches | The scan gets 135 of 1,226 restores. | Over half |

The first rule and its test have since been [replaced](../holding-not-refusing.md): new queries pass a backlog, which
`an_overloaded_slow_bank_answers_status_queries_before_their_clients_leave` checks.

In that last test the rest does it all: one keyset at a time, alone, changes nothing.

The market was played once on each seed that has the slowest bank and expiring coins. Every change redraws the run, and the last rows of both tables also had other commits of the same hour.

| The 19 such seeds of `0..200` | Failed | State checks answered | Restores answered | Seconds that wallets spent scanning |
|---|--:|--:|--:|--:|
| Before | 0 | 15,573 of 40,323 | 4,857 of 10,686 | 779 |
| All three changes | 0 | 16,457 of 38,668 | 4,559 of 7,736 | 784 |

| The first 16 whose coins last 80 s | Failed | State checks answered | Restores answered | Seconds that wallets spent scanning |
|---|--:|--:|--:|--:|
| The queue and the receipts | 1 | 12,913 of 28,194 | 4,184 of 8,681 | 737 |
| Those, and one keyset at a time | 0 | 12,962 of 28,281 | 4,143 of 8,515 | 652 |
| Those, and the rest | 0 | 13,113 of 29,222 | 3,828 of 6,955 | 665 |

So wallets send about a quarter fewer restores. **The market shows no gain in the time of scans,** which depends far more on who is drawn to lose a wallet. The queue and the receipts were not measured apart.

**What failed.** The first rest never halved a search's restores, because the answer about the time cleared the count of failures. The test of a bank that is too slow for large restores caught it.
That build also failed seed 149.

## What is left

- **A token waits for its state check,** so one in its last seconds can expire at a bank that answers swaps and no queries. The wallet is told so, and [the coins can be redeemed](kc-11-an-expired-coin-is-lost.md).
  A refresh skips that check when time is short. A payee cannot simply do the same: a snapshot would repeat its lost self's swap, and take the bank's answer to that retry for a new payment.
  `a_token_in_its_last_seconds_clears_at_a_bank_that_answers_no_state_check` is marked.
- **Slow seeds with coins of 80 s end close to the market's limit of 130 s,** at up to 122 s, so one may still fail as Stuck. In seed 149 a user restored its words at 101 s, just as all idle users came back.
  Its scan needed three rounds over a dozen keysets, and fewer than half of its restores were answered, mostly because their client had left.
  We thought of leaving retired keysets out of the later rounds, which would save over half of those. But the previous keyset still signs for a tenth of an epoch, and the list does not say when it stops, so a late swap could be missed.
  A search had that gap too, until [ebb-13](ebb-13-a-search-came-too-early.md).

## A shorter rest

`35 --market` failed as Stuck at 2c00bdf2, at the slowest bank. All users were searching retired keysets when the run's 90 s were up, and one had sent three restores in 20 s, since it rested 8 s after each that failed.

| Longest rest | That seed ends at | All of `0..200`, in simulated seconds |
|---|--:|---|
| 8 s | Stuck | 11,750, with one failure |
| 4 s | Stuck | 11,714, with one failure |
| **2 s, now** | 55 s | 11,580, with none |
| 1 s | 62 s | |
| None | 55 s | |

Four times the share for restores at the gateway changed nothing in that seed. The rest was chosen on the seed that failed, and the total fell by only 1.4%, so this is weak evidence and the bug stays open.
`searches_leave_most_of_a_slow_bank_to_a_scan` still passes.

`119 --market` failed as Stuck once in 0.8.0, in a build just after ac1eadd4, at a bank of slowness 16. One user's scan of several keysets was still making progress when the time was up, with under a third of its last restores answered.
The two runs of `0..200` before it had no failure, and the seed passes again on later code, which moves every seed. So we cannot say whether [the later start of searches](ebb-13-a-search-came-too-early.md) has made this more likely.

## Seed 175 again

`175 --market` fails as Stuck at 40842dff, and CI expects that failure. It passed at 7c5b8034, but every seed has moved since. A model traced it. The bank has slowness 16, and a keyset opens every 6 s.

At 36 s user 12 loses its wallet and carries on from a copy. It must settle a payment that it made at 24 s, and that waits for the scan. The scan never stalls, but it has not ended at 90 s. No answer is wrong.

| Restores | Sent | Answered |
|---|--:|--:|
| User 12's walks, from 36 s to 90 s | 246 | 78 |
| All wallets, from 50 s to 90 s | 1,332 | 516 |

1. **The bank answers 13 restores a second, and 15 wallets share them.** The scan gets 1.4 a second.
2. **The scan repeats.** It finds payments of the lost copy until 64 s, and is walking the oldest keysets again at 84 s.
3. **Each repeat also walks the keysets that opened during the scan.** `add_keyset` gives those no walk, but `scan_unknown` then walks every keyset. They were 6 of the 15 walked, and took 25 of the 78 answers.

No fix was tried. Leaving the later keysets out of a repeat is the next thing to try. It must still walk one in which a swap has collided, since a copy that is still running may use it.
That changes every scan that outlasts a keyset, so it needs a new run of all market seeds.

We suspected the recent changes to restores in the wallet and the signer. The code in `scan.rs` and `searches.rs` is as at 7c5b8034. The signer's changes were not measured apart, so they are not ruled out.
