# A signed statement for each day

## The problem

An auditor had the totals as of now, unsigned. Nothing said what the bank owed on a past day, and `issue` was in no feed.

## Where the days are kept

| Option | For | Against |
|---|---|---|
| Replay the archive | No new state | It is pruned after two weeks, and some banks have none. |
| A record in the stores for each day, like a payout | The ledger does not grow. | A loss can take a day and keep the books, and pooling brings rival closings of one day. Payouts needed two copies and a list of doubtful ones for that. |
| **In the ledger** | Whatever recovers or restores the books has exactly the days that belong with them. | It grows. |

Twelve figures in plain Borsh take 200 bytes a day. As differences, with a count of bytes before each, they take about 40, and a day on which nothing
moved takes none: 15 kB a year. That would still have been too much in one place. The archive had the ledger in each of four objects a
second, so each year of days would have added 5 GB a day. The shipper now leaves it out of one more object for each 2 KiB. The price is that damage to one of the last few
objects costs a restore the books of those after it: two seconds' worth for each year of the bank's age.

## Closing a day

`Command::Time` closes a day as it passes midnight, so a deposit's time in the feed and its day always agree. Old logs passed midnights too, and
each node replays them from a checkpoint of its own, so they would disagree on the closings. The leader therefore appends `OpenDaybook` before the first
midnight that it sees. The day of an upgrade has no opening, and gets no statement.

No figure is a remainder, or the sum would prove nothing. That takes one odd term: pooling can keep a deposit's note and lose
its output, which the books count as a fee, so `losses` has the same amount.

**A wrong guess.** At first any rewind of more than a day opened the later days again, since clocks that were years ahead would otherwise stop all
closings. Seeds 47, 90, 125, 173 and 271, and market seed 3, set the clocks a year *back*. Log time follows those unasked, and the rule then merged every true day into
a false one. Now only an operator's `confirm-time` opens days again, and at most seven that had a movement.

## Who signs

A signer, with the key of the receipts, over figures that it fetches from the leader itself. Like the core system's answers, they wait for the archive. The signature covers a line of CSV, so any
language can check it without Borsh, and any range of days is only a list of lines.

## Found later

- A bank that was off for days booked an expiry on the day that it came back. Each skipped day now gets its own.
- Seed 1063 at commit 14e0dc2a read one page before midnight and the next after it, and printed two open days. Since 51a14a5c an open day is read again if another follows. `a_day_that_ends_while_it_is_read_is_read_again` does not guard that: it also passes without the fix.
