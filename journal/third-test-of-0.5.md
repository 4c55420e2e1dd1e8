# The first outside test of limits, statements, upgrades and revocation

A model that wrote none of the code had an hour with the manual and the real programs. It recorded what clients sent and got while nodes failed, and checked that with code of its own.
The checker caught 42 of 42 doctored records, 40 of them before its last rules were added. Four of its rules were changed to follow the manual of 0.5.0.

| Commit | Requests | Faults | Verdict |
|---|--:|--:|---|
| 8fe834f1 | 118,579 | 472 | One of two records broke the rule on `/ready`, under a slow archive |
| d0bce9f9 | 62,454 | 161 | One held, with 403 recoups. The other was left unfinished by a mistake in its script. |
| d86825b5, 8d9ce24d | 105,747 | 353 | 298 gateways aborted (reply-1). One of three records broke the rule on `/ready`. |
| 244eb83a | 61,799 | 227 | Both held |

No record broke a promise about money. The recorded accepted losses lost nothing, so real losses were tried only by hand.

## Finds

| | State |
|---|---|
| withdraw-3, theft-1, chain-1, reply-1 | Fixed, and their scripts were run again |
| blink-1, blink-2 | Fixed. What is left is blink-3. |
| While deposits were paused, `balance` called a paid deposit unpaid | Fixed in 7f429663. Its test was not seen to fail. |
| A bank that was off for days booked an expiry on the day of its return; a clock that ran ahead closed a day early | Fixed in 51a14a5c. Their tests were not seen to fail. |

## Loose ends

- A real bank took `dev = true` by `apply`. Now the roster notes that bundles were once written without it, and commands refuse it.
- Fixed: after a revocation, `verify-statement` needed the successor key. A statement now carries the chain of keys.
- Fixed: `changes` lacked recoveries. Each is now one line, with the changes that it kept from a lost history, but not who made those.
- Pooling a fork by `--store-backup` into a running bank made the folder lead, against the manual. An unread payout of the running history then showed as paid out in the audit,
  and was missing from the statement's `payouts_owed`. It was on the doubtful list. That is [pool-8](bugs/pool-8-a-pooled-payout-counted-as-paid.md), which is fixed.

It did not try S3, real power cuts, overload, stock wallets, webhooks, proxies, systemd, or an upgrade to a different build.
