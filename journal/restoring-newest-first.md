# Restoring the newest keysets first

## The problem

The [example bank](../docs/sizing.md#the-archive) reads 113 TB in a restore, which takes ten days at 1 Gbit/s. No payment cleared until all of it had arrived, though nearly all payments use the newest keysets.

## Where the debt is kept

A restore that serves early leaves stores that lack records and must still count as replicas. Something must remember that, through restarts, copies and further recoveries.

| Option | Verdict |
|---|---|
| Only the source serves, and calls nothing complete until it has all | Sequencers trim their logs only once two stores are complete, so the example's would fill their disks in hours. One store would carry each range for days. |
| Each store notes its own debt, which travels with every copy | Every way in which records move would have to carry it: copies, catching up, lots, folders. One that forgot would call a spent coin absent. |
| **The ledger has the debt, for the whole bank** | Chosen. "Complete" means "but for the debt" before the entry `Restored`, and has its usual meaning after it. Copies are already ordered by position, so they needed no change. |

The rules are in [`restoring.rs`](../crates/core/protocol/src/recovery/restoring.rs). Most prohibitions follow from them: no store counts or writes a base, so the archive stays incomplete, and so nothing is pruned and the core system waits.

A store answers `Unrestored`, and not `Unavailable`. A signer takes the latter for a fault of that store, and would have shunned every replica because of one wallet's old coin.

## What we got wrong

- **That one replica's reading was enough.** At `Restored` the other two gave up their slots, and the simulator then lost the reader's zone: seed 58 of `--newest-first` stopped for good. Two replicas now read, which doubles the traffic of the second part.
- **That retrying a cursor was enough after damage.** The reader had passed the damaged piece and gone on to an older base, so it never saw the piece put back. The second part now postpones a damaged base, as it does an unreadable one.

## Figures

One run of `bench/archive.py --model --newest-first`, with two ranges and a link of 6 Mbit/s, on a host that was far overloaded. An equal bank was restored whole beside it.

| Seconds | Whole | Newest first |
|---|--:|--:|
| Until payments clear | 58.9 | 13.8 |
| Until the restore is whole | 58.9 | 148 |

**The goal of a tenth is missed:** it is 23%. By arithmetic, the link accounts for 4 to 8 s of the 13.8. The rest is what any recovery takes to ask, fence and elect, and would not grow with the bank.

The example bank would miss it for another reason. Each of its 24 ranges reads the whole log since the last base, so its first part is 26 TB of log and 1.2 TB of pieces, a quarter of the whole.
Reading the log once, and handing each range its records, would bring that to 2%. It was not built. `base_every = "1day"` brings it to 5%, for about 350 Mbit/s more of comparing.

## Why it is off by default

- Damage to the second part shows only once the bank runs again. Giving those records up then takes a second recovery.
- Any recovery from the stores meanwhile finds the archive incomplete, and counts as an unknown loss.
- The whole restore takes twice as long. The second replica could copy from the first, if stores told each other what they have restored.

All older keysets become usable at once, with the tombstones. More steps would each need an entry like `Restored`.
