# A server's background work

A merchant's server does work for which no order waits. It asks whether each recent withdrawal was rejected, and has each shop search a keyset that has retired. That work fell due all at once, and
sales queued behind it for up to 89 s ([bursar-4](bugs/bursar-4-past-withdrawals-stop-sales.md), [bursar-12](bugs/bursar-12-a-new-keyset-stops-sales.md)).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Let sales pass background requests in the courier's queue | The harm is done before the queue. A search's outputs are blinded on the partition's thread, and each withdrawal becomes a job that every turn visits. |
| Spread the work over time | Any pace is too fast for a slow bank and too slow for a fast one, and it is one more timer. |
| One shop at a time | A shop with 100,000 withdrawals would keep its neighbours from learning anything for minutes. |
| **Four places for each partition** | Chosen |

A piece of background work is not begun until it has a place, and keeps the place until the bank has answered. So it runs at the bank's pace, stops while the bank is away, and never
has more than four requests before a sale. Shops that wait get the free places in turn. A restored shop with an order to work on scans without a place, since that order waits for the scan.
A wallet that is not a server's has no such limit.

## Numbers

These are the longest sales in the finds' own scripts, on four cores of a busy machine. The figures for 0.7.0 are the tester's, from another busy machine. Ours are single runs.

| Case | 0.7.0 | Now |
|---|--:|--:|
| A restart with 12,000 withdrawals | 37 s, 89 s | Under 0.1 s |
| A new keyset, with 1,200 shops | 30 s, 44 s | 0.4 s |
| A start from a backup, with 300 shops and ten keysets | 46 s | 0.8 s |
| A restart with 120,000 withdrawals | Not run | Under 0.1 s |
| A new keyset, with 10,000 shops | Not run | 0.9 s |

Each script watches only the first 15 to 20 s, in which the larger cases do not finish their background work.
