# fork-known-4: one changed record on one store frees a coin

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Five bytes of a serial's key were changed in a run, in a way that keeps the checksum, as if that had happened in memory. That zone
then cleared the coin again. `status` was green, and only the audit failed.

**Cause.** A signer takes one replica's "absent", and the leader checks only the writes since that read. Replicas are compared once a day. Closing it
would take two replicas for every read.

**No complete fix exists** while one replica of a range is enough to clear payments. The bank promises that, and a recovery rests on it. Let only the changed
replica be up. Its files, with their checksums, are byte for byte what it would have written had the other key been spent. The log is trimmed, the books count the same amount,
and no other node keeps keys. So the bank cannot tell this history from one in which the coin is unspent, and in that one it must clear it. A stronger checksum would stop the
script, and not the fault that it stands for, which comes before any checksum is taken.

**First narrowing.** We listed where a key lies with no checksum over it, and put a check on the two places that hold nearly all of those bytes.

| Place | Size, and for how long | Before | Now |
|---|---|---|---|
| A run's filter | 2 bytes for every record, for as long as the run lives | Never found. The audit reads only blocks, so the replicas agreed | The scrub tests each block's rows against the filter in memory |
| The memtable | Up to 64 MiB, for up to 10 s | Saved under a good checksum, until the daily comparison | A sum of the keys is taken as they come in, and again after the runs are written. If they differ, the store stops and saves nothing |
| The block being written | 4 KiB, for microseconds | The same | Found if the filter, which is made from another copy of the key, disagrees. That is tested before the block gives "absent", and by the scrub |
| A span on its way in, a block being merged, a run's index | Small, or brief | The same, or for the index never found | Unchanged |

The report had not seen the first row, which is by far the largest. One lost bit there hides half a record on average.

The third row is the report's script, which no longer shows the bug. It says less than it seems to: a filter depends on only about a third of a key's bits, so
most single flips there still pass. The sum found each of the 160 single flips of a key, and a flip of its epoch.

**Fix.** Two more measures close what was the largest window, and the path of a new record.

- *One bit of each filter line is its parity,* in memory only. A line that has changed passes every key, so the checksummed block decides at once, and
  not at the next scrub. It beats the earlier idea of demanding two missing bits, which meant over ten times the reads.
- *A sum of records goes from the log to the written run.* The sequencer takes it as it reads an entry, and sends it with the records. The store compares
  it as they enter the memtable, again after a flush, and block by block with the bytes that the block's checksum covers. It now covers the amount, the
  spend id and the witness as well as the key. A mismatch stops the store, which replays the log.

**Cost.** 2% more false hits of a filter, and four hashes of each record at a store and one at the sequencer. The sequencer's was not timed. For the store,
`full_store fill` of five million payments, built with `--profile fast`, on a busy machine, in seconds of user CPU:

| Version | Before | After |
|---|---|---|
| XXH3-128, and every block read back, in merges too | 8.1, 8.1, 8.4 | 15.8, 15.4, 15.6 |
| Blocks read back only in a flush | 9.0 | 13.9 |
| XXH64, and the parity taken without building an array | 9.6, 9.5, 9.2 | 9.2, 9.5, 9.3 |

We blamed the merges first. The profile showed calls that were not inlined, in the hash's path for 17 to 128 bytes and in the parity.

**What is left.** A key that changed in a memtable gave "absent" until the next checkpoint, which is [kb-29](kb-29-a-bit-flips-in-a-memtable.md) and is now fixed.
Still not covered are two bits in one filter line until the scrub, a sequencer's copy of an entry before it is read for a store, a
block in a merge, a run's index, the locator's rows, and any bit in a signer, which decides alone. Taking "absent" from two replicas would cover those at the
stores, for twice the look-ups and a round trip between zones before every claim, and not while only one is up. `docs/stores.md` states the limit.

**Tests.** `crates/storage/runs/src/engine/bad_memory.rs`, `no_single_changed_bit_hides_a_key`, and on real processes
`a_record_that_changed_on_one_store_under_a_good_checksum_frees_no_coin`.
