# An outside test of wallets, shops and operators together

A model that wrote none of the code had an hour with the manual and the real programs of commit 6da1c039. It saw no breach of the five promises, apart from losses that were caused and accepted on purpose.
It found wrong answers and stranded money in wallets and shops, all after a restore or a loss.

## Promises and method

One recorder sends plain HTTP. It is an earlier test's, with distance added. A new one runs eight real wallets, a merchant's server, a core system and an operator, and keeps its own accounts of them.
It kills their commands, and restores wallets and the shop from backups and words. Under both, nodes are killed, paused, cut off, slowed, and given old or empty disks. The checkers read only the records.

| Promises | The bank also had | Requests | Faults | Verdict |
|---|---|--:|--:|---|
| The five, batches, locks, sales, feeds, `status` and `/ready` | Data of 0.4.0, lost logs, reboots everywhere, a change of members | 35,000 | 179 | Held |
| The same, limits and pauses | Zones 80 ms apart, restores from the archive, an upgrade, a revocation | 30,879 | 157 | Held |
| The same as the first, to plant violations in | Short epochs | 5,398 | 4 | Held |
| An order is paid once, an id has one outcome, payer and payee agree, a withdrawal is paid once or comes back, webhooks bring every sale, and balances and statements are exact | Restores, revocations, limits, an upgrade | 5,881 | 368 | Find 6 |
| The same, but only the sum of balances is exact | Changes of fee, revocations, zones 40 ms apart | 3,555 | 247 | Find 4, and two rejected withdrawals that ended as `refused` |
| The same, with exact balances | Keysets that expire and are archived | 5,040 | 245 | Finds 1, 6 and 7 |
| A loss takes only what was not archived, no more swaps than `at_risk`, and no payout's number | Four losses of the bucket and then of every disk | 8,545 | 169 | Held |

Faults include 176 pauses for a backup and 435 killed commands. Five earlier records, of 59,940 requests, led to finds 3 to 5. Find 2 came from one of about a dozen scripted scenarios.

Of 89 violations that were to be planted in these records, the checkers caught 87, one had no place, and one was missed. That one could alter a mark where it meant a lock's witness, and was corrected.

## Finds

1. A wallet that is restored from its words repeats `withdraw --order` on the same terms, after the melt's keyset is archived. Twice under load it said "used with other terms", and the rejected payouts were never minted. A script with one restore did not reproduce this.
2. After an accepted loss takes an unread melt, the shop says `sent` and lacks the money, though its coins are unspent. The wallet finds its coins by `rescan`, but still says `withdrawn`. Neither shows the melt's quote.
3. On a backup, `settle` says that the wallet made no such payment, until `balance` has run.
4. A second `revoke` does not end the freezes of keysets that the first revoked.
5. A gateway that had just been cut off gave quotes 450 ms after `pause` returned. No money passed.
6. A rejected withdrawal whose refund a lost copy has minted ends as `refused`, and not `back`. The balance is right.
7. One wallet, which was restored seven times among keysets that lived about a minute, ended 49 short, and the bank counted 49 as expired. The last section has the cause.

## Wrong guesses

The first three records never ended, since the recorder repeated `pay` where the manual says to `settle`. The next four asked about rejected payouts before `balance` had run.
Keysets kept their ids through a loss that took a change of fee. A restore with a vault from before `revoke` kept the revocation, the limits and an operator's removal.

## Not checked

S3, real power cuts, wrong clocks, overload, bounds in milliseconds, stock wallets, proxies, rival histories, large stores, and statements across midnight.
An upgrade to a different build was tried once, without load. Wallets' stories that overlap a real loss are excused, and balances are not judged in that record. Only the batches' share of a loss is compared with `at_risk`.

## The check after the fixes

Another model, which wrote neither the code nor the checkers, made the seven records once more, on commit 1391a630: 106,848 requests and 1,291 faults. **Not all held.** All 74 planted violations were caught.

| Promise | Checks | Verdict |
|---|--:|---|
| A coin is honoured once | 16,235 | Held |
| Signatures follow a saved spend, and a retry gets the same ones | 38,334 | Held |
| Spent stays spent | 16,556 | Held |
| No answer contradicts a spend | 20,974 | Held |
| No more is signed than was paid for | 13,808 | Held |
| An order is paid once | 874 | Held |
| An id has one outcome | 3,760 | Held |
| Payer and payee agree | 2,239 | Held |
| A withdrawal is paid out once | 570 | Held |
| Webhooks bring every sale | 2,264 | Held |
| A loss takes only exposed spends | 10,464 | Held |
| Balances are exact, or with fees their sum is | 18 | Held in two records, not judged in a third |
| A refund that a lost copy minted is called `back` | 206 | **Broken 14 times** (find 6). No money was missing. |
| The other 122 rules | | Held |

**One record did not finish,** so its final balances, feeds and statement were not judged. One request's coins were locked for 190 s, though its order asked for 4 s and no other request's lock passed 11 s.
The order was made during a restore from the archive. The recorder gave up before the lock ended. Why the lock was so long was not traced.

**Find 2:** the shop and the wallet now send a lost melt again, and each payout appears once. `rescan` then also counts the 700 that the lost swap had spent, while the books, with an accepted loss of 0, have nothing outstanding.

**Find 7 is the wallet's bug, and 1391a630 still has it.** On a backup, `pay` and `receive` do not finish the scan (`effort` in `online.rs`). So change that the lost copy got in a keyset that has since retired is not found, and expires while known coins are refreshed.
A script with no faults loses the same 49 over 30 receipts. The manual asks for a timely `balance`, which finishes the scan, and neither the recorder nor the script ran one. The restores from words, and a sale of 49, were wrong guesses.

Two edits of the checkers were reviewed, and are as strict as before. The planted witness now aims at a lock, and is caught. The rule on rejected payouts was split in two, and finds the same 11 violations in the earlier records.
