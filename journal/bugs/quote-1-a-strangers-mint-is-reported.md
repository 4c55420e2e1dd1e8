# quote-1: a refund that somebody else has minted is reported as the wallet's

**Found by** a tester of the new wallet (a model), on real processes, before it was released.

**How it showed.** `deposit --quote` of a refund that another wallet had minted said "cleared", and brought nothing. A withdrawal whose refund a stranger had minted was called "back".

**Cause.** The wallet put every issued quote down to a copy of itself. That holds only for a quote that its seed derives, and a refund's id is printed.

**Fix.** Any other issued quote is refused as already minted, and gets no event. The wallet still scans, in case a copy has the coins.

**Cost.** A copy whose lost self took the refund gives 3 for that withdrawal, though its balance has the money.

**Test.** `a_refund_is_reported_only_by_the_wallet_that_mints_it`.
