# Which clock a wallet goes by

## The problem

The bank opens locks by [log time](log-time.md), and the payer's wallet dated them by its own clock. With that clock 20 minutes slow, a
lock of 10 minutes had ended before it was made. The same clock decided when to refresh, so a slow one let coins expire. And it would
have decided when to take an uncollected token back, which cannot be undone.

## Options

| Where the time comes from | Verdict |
|---|---|
| `time` in `/v1/info`, as NUT-06 allows | Rejected: it is best left out for stock wallets. |
| The HTTP `Date` header | Rejected: it is a gateway's or a proxy's clock, and log time can lag far behind that. |
| A field of `/v1/keysets` | Rejected: that page is rendered once and may be cached. |
| **`GET /v1/time`**, which signers feed through their answers to pings | Chosen. |

The wallet's logic now takes no clock, except for a mint without that call. A lock is dated only by a reading that arrives in the very
step that makes it, so no offset is kept and a clock that jumps does no harm. Whether a keyset has expired is not worked out from a time
at all: the list says so.

## What we got wrong

A gateway that was cut off first counted on from its last reading. The simulator runs steady clocks at any rate, and got locks that were
10 to 13 s too long. Refusing to answer would have stopped invoices and retries in a zone that is cut off, where both used to work. So the
gateway gives its last reading and says that it is old. That is a lower bound, which is safe for everything but a lock.

## Short locks

A payee cannot see when a token was made, only that it was after the invoice. So it reports a lock that ends before the invoice's
time plus the length asked, or of which less than half is left. It takes the coins either way: refusing would leave them to the payer.
