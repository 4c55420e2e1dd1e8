# A wallet at a slow bank

## The problem

A wallet's coins expire, so waiting is not free. Release 0.2.0 did nothing else during a scan. Behind a proxy that answered 503 to
`/v1/restore` alone, a copied folder sat by while all of its coins expired, at a bank that would have swapped them. About one
[market](market.md) seed in twenty failed, most of them for this.

## What goes on during a scan

No counter is known to be unused until a scan ends. That is the only reason to wait.

| Option | Verdict |
|---|---|
| Use counters anyway, and skip those that are refused | Rejected. It can take thousands of refusals, and puts coins on counters that [payees of 0.1.0 know](leaked-counters.md). |
| Swap only stale coins meanwhile, for random outputs | Built first. A shop still could not collect, and each kind of deal needed its own test of urgency. |
| Let everything go on, with random outputs | Rejected. Words would not restore an uncollected token. |
| **Let everything that brings money in go on, once the scan has had 3 s** | Chosen. Payments and invoices wait, which costs only time. |

Coins on random outputs need a second swap, and so a second fee. That is why an ordinary scan gets its 3 s first. The scan used to take
a list of the coins that other deals held when it began. It now asks at each answer, and the purse remembers a spent coin for as long as
the scan has a question open about it.

## The other ways to wait

Each was found by asking what else could go unanswered, or in the trace of a failing seed.

| The wallet waited for | It now |
|---|---|
| The scan of a keyset that had years to live, or had expired | Scans the one that expires first |
| A second and third scan, for a coin that the first had found spent | Begins none |
| The status of a payment's coins, or the time for its lock, while it held those coins | Gives stale ones back to be refreshed, and chooses again |
| The status of a token that it was taking back | Swaps without it, if the coins are stale. That question only saves work. |
| A new list of keysets, which it asks for before every command | Carries on with the old. A swap for an outdated keyset is refused and made again. |
| A restore of 500 or 1,000 outputs, which a slow bank never answered in time | Halves the request at each silence, down to 31, and doubles it at each answer |
| 3,000 unused counters in every keyset, after a sign of a copy | Stops at 300, unless an earlier release has had the folder |
| A gateway whose zone is cut off, for 10 s | Asks another after three times the usual wait, within a budget of one request in ten |

In seed 59 the large restores were all that was left: sixteen wallets repeated them 80 times a second, and for 50 s the bank answered
none in time. With the market's links and time-outs strict again, 7 of seeds 0 to 150 failed without the rows on keysets and on halving.
With both, none failed for these causes.

## The query after a rotation

Market seed 143 never came to rest. Its bank is 16 times slower than usual and rotates every 6 s, and after each rotation sixteen wallets
each ask about 300 outputs or more. Halving did not save it: each new query began at full size, and each answer doubled the next request.
We gave that bank and schedule to seeds 0 to 35, and counted the restores of seeds 4 and 143:

| The query's batch | Stuck, of 36 | Unanswered restores in seeds 4 and 143 |
|---|---|---|
| Begins whole, halves and doubles | 1 | 4,742 and 3,349 |
| Begins whole, and only halves | 1 | Not counted |
| Begins at 62, and only halves (chosen) | 0 | 685 and 465 |

A fixed 31 left seed 893 failing. The price is five round trips or more in place of one, once for each rotation. In ten seeds that did not
collapse, wallets sent about 2.5 times as many restores. The sample is small.

One of the next 5,000 seeds still fell behind, and could not catch up, because each rotation gave every wallet one more query to repeat beside the
others. By the end the bank turned away 640 restores a second and answered 18.

We first made all of a wallet's queries take turns. Another seed then ran out of time, since a wallet that returns after nine rotations needed
45 round trips in a row on bad links. So we gave each of those two banks to 72 other seeds.

| A wallet's queries in flight | Unanswered restores at the bank that fell behind | Seeds out of time at the other |
|---|--:|--:|
| All | 50,271 | 0 |
| One | 27,358 | 6 |
| Three | 43,949 | 1 |
| Those that began together, oldest first (chosen) | 31,055 | 0, and 0 of 72 more |

None of the 72 got stuck at the first bank under any rule, so the evidence there is the load, and not a cure that we saw.

## What is left

- A restore from words finds nothing while `/v1/restore` is down, and coins that a lost copy received are out of reach in the same way.
- If another spend has some of the coins of a refresh, only a status query can say which.
- `receive` asks about a token first, since that is how a snapshot avoids selling twice. Until then the coins are the payer's.
- A command does nothing until it has had the keysets and the time once. Gateways answer both from memory.

## What we got wrong

- The first version let `receive` return while a long scan was still being answered. The upgrade test then robbed a wallet of 0.1.0,
  whose coins move to safety only when its scan ends. A command now finishes a scan for as long as the bank answers it.
- Hedges first went to the next gateway in the list. With two silent ones in a row, eight threads spent the whole budget on the second.
