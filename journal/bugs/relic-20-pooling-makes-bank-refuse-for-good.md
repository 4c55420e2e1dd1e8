# relic-20: Pooling makes the bank refuse for good the retry of a swap that it had confirmed

**Found by** a tester of recovery (a model). It was part of kb-22.

**How it showed.** Two histories each swapped one coin. After pooling, one of the two retries got 11001, so a payee who had missed the first answer dropped its outputs.

**Cause.** A serial has one record, and pooling dropped the other spend's id.

**Fix.** The store that meets both records writes a [displaced](../displaced-records.md) one. A bank that was ever recovered looks for it before it gives 11001.

**Cost.** In such a bank, that refusal takes a second read.

**Test.** `a_coin_that_both_histories_honoured_shows_as_a_deficit`.
