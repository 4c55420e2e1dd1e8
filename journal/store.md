# The store: sorted runs of our own

## The problem

A store holds write-once records with uniformly random keys. Nearly every insert follows a look-up that misses, nothing is
ever updated, and records leave a whole epoch or a whole range at a time. There are eight billion a day. One wrong
"absent" is a double spend, so the engine also has to run inside the deterministic simulator.

## Libraries against a prototype

The [ledger prototype](../experiments/ledger/README.md) put 100 million records through each, a missed look-up and then
an insert, with everything in the page cache.

| | Run files | RocksDB, Bloom | RocksDB, Ribbon | fjall 3.1 |
|---|---|---|---|---|
| CPU µs a key, all threads | 0.87–1.01 | 4.67 | 4.55 | 9.89 |
| Disk bytes a key (56 raw) | 57.7 | 66.5 | 66.2 | 62 to 83 |
| Write amplification | 3.6 | 4.6 | 3.9 | 9.6 |
| Worst stall, ms | 9–11 | 12 | 10 | 708 |
| Cold build | 2 s | 182 s | 182 s | 10 s |

A one-coin payment is two keys on three replicas: 6 µs with run files and 28 with RocksDB, beside 16 µs of cryptography.
RocksDB would do at 50,000 payments a second. It has its own threads and files, though, so the simulator could not run it.
We chose run files, and with them the duty to get crash safety right.

The finished engine, with checksums, a manifest, witnesses and cold reads, costs what the prototype did.
[Another entry](stores-measured-in-0.4.md) has its figures.

## Decisions

**No threads.** The owner inserts and looks up. Everything that can block is a value that it hands to a pool. That includes
freeing: the prototype took 300 ms to drop an epoch, so the last handle to a file, a filter or a memtable is always dropped
by a task. The memtable is append-only segments under an index that is sized once. It never rehashes, and a snapshot shares
its segments.

**Everything that changes an answer is saved with a checkpoint.** It is tempting to let archiving or a dropped range reach
the disk whenever its merge ends. But the manifest also holds the store's note of where it is. After a crash, a note that
says "complete at position 90" beside files that were trimmed at position 100 gives a wrong "absent". So merges and
deletions follow the last flushed checkpoint, and answers follow the present.

**A run is live for a set of slots, which only shrinks.** We first thought of one tree for each range, with splits as file
work. Instead the manifest lists (run, slots) pairs. Merging part of a large shelf, giving up a range and cutting out a
damaged block are all the same subtraction, and no merge needs more than 512 MiB of spare disk. The price is that a partly
dead run keeps its space until an eighth of it is dead.

**Copies are logical.** Sending files would be faster for a rebuild, but a split would send what is not wanted, and the copy
would be tied to one peer's files. A chunk is the rows after a cursor, so any replica can send the next, and the receiver
writes them straight into runs. The audit reads the same chunks. A repair is an import of the damaged slots, so there is no
separate repair path to go untested.

**Merge policy.** Open shelves merge four runs of a size. Closed ones merge to a single run, which needs no filter to cost
one read. On a simulated disk, with runs cut at about 60 flushes of serials:

| Flushes into one epoch | 64 | 512 | 4,096 |
|---|---|---|---|
| Times each record is written, merging 3 | 4.0 | 5.8 | 8.6 |
| Merging 4 | 3.5 | 4.2 | 7.6 |
| Merging 6, up to 16 deep | 2.9 | 3.8 | 6.0 |

Six writes less, but lets stacks grow deeper, and each run costs every look-up a cache miss on the owner's thread. We kept four.

## What went wrong

- **Merges that never ended.** A merge is narrowed until it fits its size limit. With small limits the blocks under the
  first slot already exceeded it, so the engine merged one slot at a time, 65,536 times. The model test found it in its
  first case. Those blocks no longer count towards the limit.
- **Planning was quadratic.** Harmless in every test, but working out the sizing page gave a store 12,000 files. With 19,000
  on a simulated disk, each plan held the owner for 68 ms. One sweep over the slots takes 5.
- **A read that does not wait still costs.** `RWF_NOWAIT` starts the read before it says no. Status queries against a cold
  store cost the owner 9 to 12 µs each. Skipping the next 15 tries after a miss made it 5, which includes the benchmark's
  hand-over to another thread.
- **The allocator broke the budget, twice.** With glibc's, a store that accounted for 85 MB had 911 MB resident, and 231 with a
  fixed `mmap` threshold. Nodes use mimalloc, which looked fine until one epoch held 500 million records: 2,556 MB resident for
  1,056 accounted. Filters are made on one thread and freed on another, in ever new sizes. Mapping them directly brought the
  peak to 1,588 MB. That was still 534 MB over the accounts where we had set aside 360, so we now set aside 570.
- **The budget broke a third time, in copies.** With 512 MiB and 800 MB of filters, a store peaked at 484 MiB through payments
  and merges. Serving a rebuild took it to 528, and taking back a range to 621. Each of four imports had been promised all the
  spare memory, and neither the filters that they build nor the memtable that a snapshot keeps were in any account. Imports
  now keep no filters, the engine makes room for each while it runs, and two more memtables are set aside. A rebuild, a merge
  and an archiving then peaked at 505, and a repair at 502. We did not repeat the move.
- **And a fourth time, in the allocator.** With even the issuing epochs' filters too large, a store that served a repair reached
  595 MiB against 512. We reproduced it at half the size, as 288 against 256, and suspected the heaps of the 32 reading threads. Setting
  48 MiB more aside and shrinking the copy's buffers changed nothing: 288 again. The cause was that mimalloc keeps freed memory
  for four seconds, and then returns only whole huge pages. Without huge pages the peak was 241, and with no delay 210, but either would
  slow every flush. Asking it to collect near the budget gave 268. With pieces of 64 KiB allowed as well, it was 221 to 242.
- **Sixteen threads made a start only 1.6 times as fast.** Reading 650 MB of indexes and filters from a cold cache went from a
  median of 0.89 s (0.55 to 1.06) to 0.57 (0.36 to 0.80), in nine alternating pairs. The machines had two cores; we did not
  try more. Loading indexes after the start would be the real cure for stores of several terabytes, and is not built.
- **A missing manifest looked like a new folder,** and the runs would have been deleted as strays. A new folder now gets a
  manifest before any run, so runs without one are damage and are set aside.
- **A rebuild on top of old files doubled the disk,** since two runs of equal size are not yet a tier. An import that repeats
  much of what lies under it is now merged at once.
- **Comparing a full bank with an empty one on one machine told us nothing.** On an overloaded one the empty one had a
  p99 of 11 s and the full one 0.2 s. The figures in the sizing page come from separate machines.

## Do the tests bite?

A model checks random histories with crashes, and one history is crashed at each of its writes. One long run of
20,000 histories passed. We broke eleven rules, one at
a time, and the tests failed for every one: three syncs, deleting only after the manifest is durable, imports, archiving and
dropped slots each waiting for their checkpoint, two checksums, keeping equal prefixes in one block, and refusing a chunk
from a peer that has archived less than the last.
