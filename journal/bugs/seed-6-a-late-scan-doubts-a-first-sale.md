# seed-6: a snapshot that scans late doubts a first sale

**Open.** **Found by** the simulator's market, at seed 7201002 of commit `77a663b7`. The other 1,499 fresh seeds of that run passed.

**How it showed.** The first payment of a locked invoice got 5, "another may have paid the invoice first", so the market's shop never shipped. The wallet kept the coins.

**Cause,** by the trace. The wallet had gone back to a snapshot, made sales on other outputs after a rotation, and only then scanned. A snapshot cannot tell which invoices it wrote after the
rollback, so coins of the lost wallet can pass for this invoice's. We did not check which coins matched. That 5 came with [the rule for copies](../paid-once.md).

**Left to try.** No fix has been tried. If the bank recorded each mark once, as [sale-1](sale-1-a-snapshot-is-paid-twice.md) proposes, the wallet would not have to guess.

**Test.** None has been written. The market's judge is unchanged, so other seeds can fail in the same way.
