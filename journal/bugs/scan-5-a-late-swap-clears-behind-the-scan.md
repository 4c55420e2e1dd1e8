# scan-5: a restored shop's balance lacks a sale that cleared behind its scan

Fixed. No release had it.

- **Found by** `every_order_is_paid_once_or_not_at_all` at f30bd4bc, on a busy machine: two shops were short by 42 and 80. It failed again in one of 67 runs at a load of 200.
- **Cause.** A server that is killed has swaps on their way, and they clear in any order. The scan of its backup found a later swap's counters signed, and from then on took
  every lower counter for signed. When the earlier swap cleared, the shop learnt that the order was paid and scanned again, but only from the highest signed counter.
- **Effect.** The order was paid and in the feed, and its coins were not in the balance. Only a scan from the start, as from the words, found them, so they would have expired.
- **Fix.** The counters keep each gap that a scan has passed over, until the keyset is archived. Every later walk asks about the gaps, the one that follows a keyset's retirement too.
- **Not chosen.** Using the gaps' counters again would shut out the late swap, but an invoice of 0.2.0 may name them. Walking all counters from the first gap makes each
  late sale cost a scan of all sales since. A bound on the gaps, by joining the closest, makes each round of [scan-6](scan-6-a-late-refresh-counts-twice.md) find old coins anew.
- **A sibling.** A token that a copy had taken started no scan while the same token was being tried for another order.
- **Afterwards,** at loads of 100 to 400, the trial passed 104 runs of 104 with late swaps held eight times as long. Before the fix one of 24 such runs was short. It also passed
  32 runs of 32 as it stands, and one of 100,000 orders with 24 kills, 132 faults of nodes and 58 partitions.
- **Tests.** `a_sale_that_clears_behind_the_scan_is_in_the_balance` and the two after it.
