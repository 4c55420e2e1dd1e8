# relic-24: After a loss in one range, a paid melt quote is `UNPAID` and takes a second coin, which is never paid out

**Found by** a tester of recovery (a model). It was part of kb-22.

**How it showed.** After a loss in one of two ranges, some quotes whose payouts were in the feed read `UNPAID`, and took a second coin. The feed ended with 45 payouts for 40 quotes.

**Cause.** A quote's state rested on its outputs in the books, which lie in any range. Its payout is filed in two fixed slots, and could be found only by number.

**Fix.** A melt writes a [tab](../tabs.md) beside each copy of its payout. While either is left, the quote is paid and is not filed again. Melts of 0.5.0 have none.

**Cost.** 52 bytes in a melt's claim, two records and two look-ups.

**Test.** `a_quote_whose_payout_is_on_file_takes_no_second_coin_and_is_filed_once`.
