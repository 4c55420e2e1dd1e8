# Which counters a copy of a wallet uses after a loss

**The problem.** An accepted loss leaves a *hole* in a wallet's counters: outputs that the bank no longer knows, and whose coins are good. A counter that is used again gives a coin with the same serial, so only one of
the two can be spent ([ebb-10](bugs/ebb-10-a-restored-wallet-burnt-its-takings.md)). To a copy of the wallet, a hole that no signed counter follows looks like unused counters.

Each generation of the bank already has a *floor*, a far higher counter that every restore walks from ([basket-1](bugs/basket-1-after-bank-accepts-loss-shops-words.md)). No loss has touched the latest one. Only Tallow's wallet finds coins there.

| Option | Verdict |
|---|---|
| Ask whether the serials of the next counters are spent. | The bank would see the serials of coins that the wallet has yet to get, and could link their spends. And it misses cases: spends in the lost history are unspent again, so the first spent serial may lie thousands of counters on. |
| Every wallet goes to the floor at every recovery. | It is the simplest, and has no gap. But after a recovery that lost nothing, no other wallet could restore anybody's new coins. |
| The wallet that has lost outputs swaps their coins at once. | That would leave a signed counter behind the hole. But the books hold such a swap while the accepted loss is too small, and each of the wallet's commands would wait for it. |
| **A known copy goes to the floor, and no payment leaves a hole at the end.** | Chosen. |

**Known copies.** A wallet that scans goes to the latest floor before it next takes a counter, in the keyset that was active when it heard of that generation. That covers the words, a backup or snapshot that is noticed, and `rescan`.
At first it did so only if the scan had begun before it heard ([tinker-2](bugs/tinker-2-a-copy-was-noticed-too-late.md)).
A server goes there at every recovery, since no other wallet can restore one anyway. This needs nothing of the lost copy, which may have run an earlier release.

**Snapshots.** A browser's profile that was put back does not know that it is a copy. So every wallet walks its next 300 counters when the generation rises, and the lost copy makes sure that there is something to find.
Any change is a signed counter behind the hole. Before a payment that would have none, it refreshes that payment's coins. The books would hold the payment too, so that adds no wait.

**What going to the floor broke, and how that was mended.**

- The original no longer met a restored copy on its next counter. So its probe also asks about the floor's first counter.
- The restored copy no longer met the original's late swap. So the counters that it left become a gap, which its scans and the search of a retired keyset walk.
- We missed that an original which is still used goes on in that gap ([tinker-1](bugs/tinker-1-the-floor-hid-the-original.md)). So the probe asks about the gap's first counter too.

**Costs.**

- At a bank that was ever recovered, other wallets miss what a restored wallet earns in the keyset of its restore. The list does not say whether a keyset is older than the last recovery.
- Each wallet asks about 300 more outputs once after a recovery, and a new wallet does so once too.
- With a fee, that one refresh can leave a withdrawal of the whole balance short, so that it must be asked for again.

**What is left.** A snapshot that is never noticed can still use a lost counter, if its lost copy spent those coins without change while it ran 0.7.0, or by a swap that it had saved before it heard of the recovery. `rescan` avoids that, and so does the operator's `rotate seed` after a loss.
