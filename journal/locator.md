# The locator: status that does not search every epoch

## The problem

Cashu's status query names no keyset, so a store tried every live epoch. A retired epoch still takes spends, so it is several runs deep.
With 100,000 payments an epoch, all in the page cache, an unspent coin cost:

| Live epochs | 4 | 16 | 64 | 256 |
|---|---|---|---|---|
| µs, with filters | 0.2 | 1.1 | 12 | 71 |
| Blocks read, without | 19 | 91 | 379 | 1,530 |

The times are CPU time on a very busy machine. [Another entry](stores-measured-in-0.4.md#status-by-serial-alone) has the method and the figures afterwards.

## The options

Only the last was built. The costs of the others are arithmetic.

| Option | Payments | Disk and memory | Against |
|---|---|---|---|
| One filter over all epochs | An insert for each serial | 2 bytes of memory a serial, which cannot be given up | No help without the memory, or for a spent coin. It cannot forget an epoch. |
| One shelf for all retired epochs | Deeper merges | A few bytes for the epoch | Archiving an epoch rewrites every record of all the others. Filters cannot go by age. Copies and digests change. |
| Tombstones written at retirement | As the last row | 9 bytes, sooner than today | They name no epoch, so a spent coin still searches them all for its witness. |
| An index of every serial | One more row for each, merged several times | 12 bytes | Every payment pays, and few epochs issue at once. |
| **An index of epochs that no longer issue** | Nothing for a coin of an issuing epoch, and one more row in the flush for any other | 12 bytes of disk, and 2 of memory if there is room | A spent coin costs a second read. |

[Later](cost-of-age.md) we kept it only for the epochs that need it.

A row is 8 bytes of the key and the epoch. That is as wide as a tombstone, so it shares their coding, and the runs, merges and scrubs of
everything else. An epoch is read once more when it retires. A serial of a retired epoch came to 128 to 158 bytes written, where it had been 97.

## It is only a hint

Each run of serials is marked as covered or not, in the manifest. One that is not is searched as before. So there is no migration: a store
of format version 1 opens with nothing covered, and catches up in the background. An import is the same. A damaged run of the locator is
dropped, and what it may have covered loses its mark.

A row only says where to look, so one that is out of date does no harm. Payments never consult the locator, and no fault in it can let a
coin be spent twice. It is in no copy and no digest.

Rows of archived epochs go at the next merge. The largest run may never be merged again, so each run counts its rows by epoch, and is
rewritten once a quarter are dead.

## What it costs

With few epochs and all filters in memory, a spent coin is dearer than it was: two reads for one. We kept one path rather than choose
between two. The locator may be six runs deep. Three, as for tombstones, would rewrite far more, since it grows at every flush and
not once an epoch. We did not measure other depths.
