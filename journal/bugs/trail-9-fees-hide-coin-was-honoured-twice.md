# trail-9: Fees hide a coin that was honoured twice, so `recover`, `audit` and the signed statement show no loss

**Found by** a tester of old leads (a model).

**How it showed.** A pooled history had paid 64 in fees, and had spent a coin of 64 that the bank spent too. The statement showed no loss and none of those fees, and the audit passed.

**Cause.** The recount took one difference of all pooled inputs and outputs, and booked it as either fees or a deficit.

**Fix.** Pooling writes a [displaced](../displaced-records.md) record of each such coin's value. Their sum is the least that the deficit rises by, and counts among the inputs that paid fees.

**Cost.** The deficit is now the coin's whole value. It used to be that less the second spend's fee.

**Test.** `fees_hide_no_coin_that_was_honoured_twice`.
