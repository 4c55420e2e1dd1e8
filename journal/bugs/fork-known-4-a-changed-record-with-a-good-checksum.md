# fork-known-4: one changed record on one store frees a coin

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Five bytes of a serial's key were changed in a run, in a way that keeps the checksum, as if that had happened in memory. That zone
then cleared the coin again. `status` was green, and only the audit failed.

**Cause.** A signer takes one replica's "absent", and the leader checks only the writes since that read. Replicas are compared once a day. Closing it
would take two replicas for every read.

**It is open, and no complete fix exists** while one replica of a range is enough to clear payments. The bank promises that, and a recovery rests on it. Let only the changed
replica be up. Its files, with their checksums, are byte for byte what it would have written had the other key been spent. The log is trimmed, the books count the same amount,
and no other node keeps keys. So the bank cannot tell this history from one in which the coin is unspent, and in that one it must clear it. A stronger checksum would stop the
script, and not the fault that it stands for, which comes before any checksum is taken.

**Narrowed.** We listed where a key lies with no checksum over it, and put a check on the two places that hold nearly all of those bytes.

| Place | Size, and for how long | Before | Now |
|---|---|---|---|
| A run's filter | 2 bytes for every record, for as long as the run lives | Never found. The audit reads only blocks, so the replicas agreed | The scrub tests each block's rows against the filter in memory |
| The memtable | Up to 64 MiB, for up to 10 s | Saved under a good checksum, until the daily comparison | A sum of the keys is taken as they come in, and again after the runs are written. If they differ, the store stops and saves nothing |
| The block being written | 4 KiB, for microseconds | The same | Found if the filter, which is made from another copy of the key, disagrees. That is tested before the block gives "absent", and by the scrub |
| A span on its way in, a block being merged, a run's index | Small, or brief | The same, or for the index never found | Unchanged |

The report had not seen the first row, which is by far the largest. One lost bit there hides half a record on average.

The third row is the report's script, which no longer shows the bug. It says less than it seems to: a filter depends on only about a third of a key's bits, so
most single flips there still pass. The sum found each of the 160 single flips of a key, and a flip of its epoch.

**What is left,** and was not built:

| Measure | It leaves | It costs |
|---|---|---|
| Take "absent" only from two replicas, while two are up | Every time that only one is, and the same bad bit in a signer, which decides alone | Twice the look-ups, and a round trip between zones before every claim |
| Have a filter say "absent" only if two of a key's bits are missing | Every place but the filter | By calculation, over ten times the reads of blocks |
| Read each merge back and compare it with its inputs | The other places. It covers a few kilobytes | Twice the reads of every merge |

**Cost.** Two hashes of 20 bytes for each record, one of them off the store's own thread. About 100 tests of a filter for each block that the scrub reads, and for the one look-up in
1,100 that a filter passes wrongly. It was not timed.

**Tests.** `crates/storage/runs/src/engine/bad_memory.rs`, and `a_record_that_changed_on_one_store_under_a_good_checksum_frees_no_coin` on real processes.
`a_filter_that_has_just_lost_a_bit_frees_no_coin` is expected to fail.
