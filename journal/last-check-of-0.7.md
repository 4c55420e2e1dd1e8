# The last check of 0.7.0

A model that wrote none of the code tested the real programs against the requirements and the manual, in two rounds.
The first ran on adb2ad5f and on builds with the next fixes. The second ran on **b3388f6f**, in the profile `fast`.

The first round found two losses, which are fixed. **The second saw no wrong answer, no coin honoured twice and no lost spend.** It found one small delay, and it broke the promises of service while its machine was starved.
The later changes to the product are not covered, such as 86ddaadb in `treasury redeem` and 474f79c4 in the wallet.

## The promises

| From | Promise | How it was checked |
|---|---|---|
| The requirements | A coin is honoured once. A retry gets the same bytes. Spent stays spent. An error is no answer, and a refusal is final. No value is created. | Every answer in every record |
| [Promises](../docs/promises.md) | No coin is burned, and an output is paid for once. Proofs and receipts verify. Locks, twins, sales and expiry hold. A subscriber hears of a spend. | The same |
| [Treasury](../docs/treasury.md) | A deposit is minted or cancelled once, and one payment funds one request. Each deposit and melt is in its feed once, under a number that never changes. Pages are signed. Mints wait during a hold. | The same |
| The same | An expired, unspent coin is redeemed once, only by the treasury, also after its keyset is archived. One token and order always give one result, and no other order gets it. | Rival calls and commands, from two copies of `treasury/`, with kills and lost replies |
| The same | After a loss, `resume-mints` repeats the redemptions. | A script that really loses them |
| [Books](../docs/books.md) | `status` and `audit` give the true totals, fees and `redeemed` too. | Against the sums of the record |
| [Sequencers](../docs/sequencers.md) | Payments clear through the loss of a node or a zone. With spares, they also do through one more machine 5 s later. A zone that is alone answers retries. | A new payment through each gateway, four times a second |
| [Stores](../docs/stores.md) | An old or empty store refills. A dead one's ranges move to a spare. | The same, and then the heir alone answers |
| [Recovery](../docs/recovery.md) | `recover` keeps every record in reach, and is safe to interrupt. The bank waits after a power cut. | The records |
| [Restoring](../docs/restore.md) | At `at_risk = 0` a lost region loses nothing. `recover` refuses damage that nothing makes up for. `--newest-first` gives a 503 for what has not arrived, and never "unspent". | The records, and trials on damaged archives |
| [The archive](../docs/archive.md) | A running bank mends its archive, and prunes only what bases replace. A restore refuses an archive that the bank has left. | Trials that harm or move the archive, and then restore from it |
| [Upgrading](../docs/upgrade.md) | `tallow upgrade` takes a running bank of 0.6.0 to this release, even with a zone down. What any release stored opens. | The records, and a reading of the fixtures' tests |

## The method

The client and the checker are in Python, and share no code with the bank. The checker reads only the record of what was sent and received. They are an earlier test's, with redemption, spares, healing, the archive and the upgrade added.

Each bank had three zones, a fee, and keysets that were active for 5 to 40 s. Nodes were killed, stopped, paused, rebooted, cut off in one or both directions, slowed, and given old or empty disks.
The archive was a folder, or a mock of S3 that could fail, lose replies and lag. Stores wrote a base every 4 to 8 s, so the log was pruned all the time.

The load was light, at about 25 to 150 requests a second. Other work kept the 32 cores at a load of 100 to 800, so waits are given as seen and say little about the product.

**The checker catches a doctored record.** Each of 56 planted violations was caught under its own promise. It took three records to find a place for them all, and 49 had one in a record of b3388f6f.

## The records of b3388f6f

| The bank met | Requests | Faults | Verdict |
|---|--:|--:|---|
| No fault | 1,925 | 0 | Held |
| Overlapping faults, elections, a zone alone, a power cut, and a dead leader's uncommitted claims | 20,812 | 184 | Held |
| With spares: a zone and then one more machine, after 5 s and after a minute; more sequencers; a store that healed | 17,122 | 27 | Held |
| A failing bucket, and lost regions, also with `--newest-first` | 17,767 | 42 | Held |
| The upgrade from 0.6.0, seven spoiled objects, and a lost region with `--newest-first` | 8,527 | 16 | Held |
| The upgrade with a zone down, and a lost region | 12,830 | 8 | Held |
| Five records of the same kinds, at once and starved | 93,381 | 226 | Every answer was right. **Rules of service broke.** |

These 172,364 requests made 24,309 commits, with 554 melts and 194 redemptions. The first round had 259,629 requests and 557 faults in nine records, with 1,212 melts and 817 redemptions, and no wrong answer.
Three of those nine, and two of the five starved records, ended before their closing sweep.

In the upgrade, new payments waited up to 3 s in the first round, and over 5 s in the second. With spares, the loss of a zone held them for up to 2.7 s.

### The starved records

At the worst, seven banks shared two cores, and 41% of these records' requests got no answer in time. They are kept here because they failed. Four of the records that held were made afterwards, with fewer banks and half the load. One more record and three trials were ended unjudged, to free the processors.

- Gateways cleared nothing for up to 38 s with no fault in force, at times while `status` exited with 0. A zone that was alone took over 4.5 s for its 503.
- **A bank with spares had no leader for over a minute** after a zone had been paused for 100 s and one sequencer emptied. Its leaders stepped down within a second for want of a quorum, and one `recover` had not ended after 90 s. The next found the bank running, with nothing lost.
  That fits [load-2](bugs/load-2-a-pause-excuses-a-backlog.md), and a like round passed later, but the cause was not proven.
- `verify-archive` did not pass once in 90 s, since bases were pruned while it read them. The restore that followed was whole.
- Two redemptions had printed no token when they were ended after 70 s, which is plumb-4.
- One record ended early, because the script gave `--archive-is-current` without `at_risk = 0`. The bank rightly refused.
- One more bank of 0.6.0 was never loaded: it raised the alarm that its untouched archive had lost its last object. No record of 0.7.0 that was searched for this showed it.

## Trying to lose a spend through the archive

A bank made up to 63,000 serials while keysets were archived, seeds rotated, ranges split and its logs were recovered. Its archive was copied at 10 to 13 instants. A second bank began on 0.6.0 and was upgraded midway.
Each trial damaged a copy, restored it, and asked about every serial, output and sale, with some retries and rival spends.

| Trial | First round | b3388f6f |
|---|--:|--:|
| Objects of a copy are deleted, cut, flipped or swapped, or pruned ones come back | 66 | 11 |
| Of their restores, those that waited in the second part of `--newest-first` and then lost nodes, disks or power, or changed seed | 14 | 4 |
| The archive of a running bank is harmed or put back, and the region is then lost | 18 | 3 |
| The region is lost during a change of `url` or `key_number` | 10 | 3 |
| Redemptions are lost with the region, and repeated | 1 | 2 |

Two trials of the first round lost spends, which is plumb-3. In every other, `recover` refused or the restore was whole, unless `--skip-damaged-objects` was given. Three trials had a mistake in their script or a node that was slow to start, and two more were ended for such a mistake.

## What broke

| Bug | What happened | On b3388f6f |
|---|---|---|
| [plumb-3](bugs/plumb-3-closing-objects-hid-a-missing-end.md) | With the log's end missing, `recover` went on unasked, at once or when run again. Up to 2,240 spent serials read unspent. | Fixed. Four variants stay refused through three runs each. |
| [plumb-2](bugs/plumb-2-redemptions-were-repeated-last.md) | After a loss, a coin was redeemed twice while `resume-mints` was still adding up deposits. | Fixed. Steady cancellations still keep that command from ending, so later records made none while it ran. |
| [plumb-1](bugs/plumb-1-an-incomplete-archive-says-try-again.md) | `recover` advised running it again, which could not help. | Fixed |
| [plumb-4](bugs/plumb-4-a-redemption-waits-for-an-archived-keyset.md) | `treasury redeem` waits a minute if a keyset is archived while it runs. | Open |

Two rules of the checker were wrong, and were changed in the first round. The alarm for a bucket that has gone back lasts ten minutes, as the manual says. And during a fault a signer may give the 503 `early` for a keyset that has started, which is no answer.

## The fixtures

This is from reading the tests, which were not run here.

| Stored by | 0.1.0 to 0.4.0 | 0.5.0 | 0.6.0 |
|---|---|---|---|
| A bank, stopped or killed, and its vault | Opened | Opened | Opened |
| An archive | There was none. | Restored | Restored |
| A wallet | Opened, with work under way | Only the two wallets beside the killed bank | Opened, with work under way |
| A shop | There was none. | **Missing** | Opened, with work under way |

A shop of 0.5.0 was then tried once, by a script. It had three paid orders, an open one, an uncollected refund and a withdrawal, and its server was killed. With 0.7.0 every answer was the same, but for the new field `excess`.
The refund and the withdrawal were repeated without a second payment, the open order was paid, and the whole balance was withdrawn. No test keeps that so.

## Fresh seeds

The engineers ran these, not the independent tester. They are of b3388f6f, but for the last 2,000 of the bank, which are of the release. The bank's code is the same in both.

| Seeds | Count | Failed |
|---|--:|---|
| `7100000..7100100` with each of the 30 disasters | 3,000 | None |
| `7200000..7205000` | 5,000 | [7201216](bugs/sim-7201216-a-claim-is-held-as-time-is-regained.md) and [7202768](bugs/sim-7202768-a-keyset-stays-unknown-after-a-loss.md), which are open |
| `7300000..7300200 --market` | 200 | None |

## Not checked

- Overload, real distances, wrong clocks, and any bound in milliseconds.
- Disks that lose unsynced writes, public TLS, a real S3 server, Kubernetes, and `tallow start`. Each node ran by `tallow node`.
- Rival histories and pooling, `at_risk` between 0 and unlimited, revocation, limits, rejected payouts and a melt's change.
- Wallets, shops and the library.
- Archives that are large enough to fill a piece, or to need a second page of an index.
