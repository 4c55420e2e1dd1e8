# status-2: queries about one payment count as bulk

**Found by** the first run of the target's peak [between regions](../many-machines.md).

**How it showed.** With regions 30 ms apart, the bank cleared 37,000 of 50,000 payments a second, and we found this limit in the code. It was not the main cause, which we think is [load-8](load-8-a-full-bank-spreads-its-queries.md):
on other machines, one run cleared 47,200 with the fix and one 46,100 without.

**Cause.** The fix of [status-1](status-1-large-answers-hold-payments.md) limits the coins of large queries that a gateway thread has at one signer, and left out each query's first four. A wallet's payment has five.
So a thread could have only 249 such queries at a signer, whatever room it offered. "Unspent" takes a round trip to a majority, so the limit binds sooner with distance.

**Fix.** The first twenty coins of a query are left out. The signer's room still bounds how many there are.

**Test.** `a_signer_has_one_full_status_query_at_a_time_and_any_number_of_small_ones` had tried only queries about one coin, and now tries five too.
