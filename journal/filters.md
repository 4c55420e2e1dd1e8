# Filters: 16-bit blocked Bloom, given up by need

## The problem

A swap's look-ups nearly all miss, and a miss must not read the disk. The allowance was 2.5 bytes of memory for a key and
0.05 reads for a look-up, with up to a dozen runs to ask.

## The options

From the [ledger prototype](../experiments/ledger/README.md), with 16 million keys:

| | Bits a key | False positives | Build, ns a key | Probe, ns |
|---|---|---|---|---|
| Blocked Bloom | 12 | 0.42% | 4 | 29 |
| Blocked Bloom | 16 | 0.089% | 4 | 34 |
| Binary fuse 8 | 9 | 0.39% | 78 | 31 |
| Binary fuse 16 | 18 | 0.0015% | 72 | 32 |

Twelve bits over a dozen runs is 0.05 reads, with no margin. Fuse filters are smaller for the same rate, but a filter is
built again at every merge: four builds would add 0.3 µs to a key that costs 0.9 in all, and building needs every key in
memory. Sixteen-bit Bloom fits both limits, and is filled as the run is written.

A fuse-8 filter for closed shelves would nearly halve their memory, since each is one run, built once. We did not build it.

## Details that mattered

- The prototype chose a line by the key's leading bits, so that a merge filled the filter in order. That overloads a filter
  whose run has few keys in part of its slots. The engine uses bytes that do not order the key, and inserts 64 keys at a time
  so that their cache misses overlap. Filling filters was 3 to 4% of a profile of inserts.
- Keys are keyed hashes, so their own bits are the filter's hash, and no client can crowd a line.
- A filter that fails its checksum is built again from the run's blocks. It needs no peer.

## Who goes without

Filters are the only large thing that can be given up, so they absorb the memory budget. They go in this order: outputs of
epochs that no longer issue, expired serials, the [locator](locator.md), retired serials from the oldest, then issuing epochs.

The plain rule, a whole shelf at a time, has a flaw. A retired shelf still takes inserts, so it has many small runs, and
without filters each costs a read. Runs under an eighth of their shelf's largest therefore keep their filters ahead of any
large retired run: they save as many reads for far less memory.

Issuing epochs had the same flaw, since their oldest runs came first. In a test with a ninth of their filters in memory, a look-up cost
3.7 reads. With the sparsest runs first it costs one.

A fixed part of the budget is set aside for memtables and merges, and a filter is loaded only with a thirty-second of the
budget to spare. Otherwise the filter at the edge would be dropped and read again at every flush.
