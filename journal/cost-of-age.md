# What age costs a store

## The problem

[A bank with a billion records](a-large-real-bank.md) had a p99 of 297 ms near its ceiling, against 77 when empty. We wanted 90% of an empty bank's rate within 50 ms, 56 bytes for a one-coin payment,
and a zone that is current an hour after a day's absence.

That run had 4 GiB for each store, so every filter fitted. The example bank of the manual has 1.24 bytes of memory for each record. With that share, the same bank cleared 4,500 payments a second with a **p99 of 631 ms**.

| Aim | Result |
|---|---|
| 90% of the rate within 50 ms | **Not shown.** The aged bank held 4,500 a second, and the empty one 5,000 but not 6,000. So the share is at least 75%. |
| The same once tombstones outgrow memory | **Missed:** 3,333 held, and 4,500 did not |
| A cost that is flat | Met: stores take 259 µs a payment at a hundred million records, and 233 to 324 at a billion |
| 56 bytes | **Missed:** 72.8. Nothing that keeps every bit can be under 68. |
| A day in an hour | Met in the scale model: 44 minutes |

## The method

`bench/aged_bank.py --bank-cores 0-7 --load-cores 16-31`, on a quiet AMD EPYC virtual machine without IFMA, with builds without link-time optimisation. All twelve nodes share those eight cores and one disk.
Each zone has 1,051 million records in 104 keysets, 40 GB, and 2.1 GB of memory. The page cache is emptied of them twice a second. Each minute a keyset retires and one is archived, which is the upkeep of 80,000 coins a second.
A payment is `--shape peak`: ten keys, and five polls of five coins by serial alone. The polls race their payment, so a slower bank sees more of them unspent, and they cost more.

**Each row is one run,** since the machine was ours for eighteen minutes. Rows that differ only by noise are up to 12 ms apart. The three replicas begin as hard links, so they share cached pages, which flatters the rows that read the disk.

| Bank | Rate | Seconds | p99, ms | Stores, µs | Main thread | Disk threads | Merges | Reads a key |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Empty | 4,500 | 30 | 25 | 113 | 91 | 15 | 0 | 0.00 |
| Empty | 5,000 | 30 | 33 | 126 | 83 | 19 | 15 | 0.00 |
| Empty | 5,000, 6,000, 7,000 | 6 each | 40, 57, 79 | 104, 103, 96 | | | | 0.00 |
| A billion, before | 2,500 | 15 | 51 | 803 | 469 | 197 | 101 | 0.15 |
| A billion, before | 4,500 | 15 | 631 | 816 | 246 | 288 | 0 | 0.37 |
| A billion, without rests | 4,500 | 30 + 30 | 50, 65 | 275, 324 | 195, 193 | 53, 55 | 13, 61 | 0.03 |
| The same, before any keyset closes | 4,500 | 20 | 38 | 233 | 167 | 40 | 17 | 0.02 |
| **A billion, with rests** | 4,500 | 30 + 30 | **44, 42** | 257, 264 | 184, 172 | 46, 44 | 13, 36 | 0.03 |
| A billion, without rests, logs in memory | 4,500 | 30 + 30 | 31, 29 | 238, 257 | 174, 164 | 42, 42 | 11, 42 | 0.02 |
| A hundred million, 312 MB, without rests | 4,500 | 25 | 44 | 259 | 178 | 54 | 15 | 0.03 |
| Empty, 312 MB | 4,500 | 25 | 45 | 134 | 87 | 23 | 14 | 0.00 |
| A billion and 500 million tombstones | 2,500, 3,333 | 10 each | 33, 26 | 401, 373 | 277, 235 | 102, 119 | 0, 1 | 0.11, 0.15 |
| The same, without emptying the cache | 4,500 | 15 | 99 | 468 | 219 | 141 | 19 | 0.28 |

The other roles took about 1,400 µs at 4,500, so age adds 9% to the bank, where it added about 45%. In the row with rests, every merge of low priority slept after each sync for twice as long as it had worked.
Those of closed keysets now share the [rests of other merges](waits-near-the-ceiling.md), 3 ms after each 1 ms of work, and **that form was not timed at this size.**
With the logs in memory the aged bank was within 6 ms of the empty one, whose logs were on the disk. So the rest of the tail seems to be the log's syncs waiting for the stores' disk, which the example bank's sequencers do not share.

## The floor

A block of 4 KiB from this virtual disk, read by a small C program, twice, on a busy machine:

| How | µs of CPU | Thousands a second |
|---|--:|--:|
| Sixteen threads that each wait for one | 38, 33 | 38, 20 |
| The same with `O_DIRECT` | 30, 29 | 40, 29 |
| Two threads that announce 8, and then read them | 13, 15 | 33, 26 |
| The same with 32 | 11, 10 | 38, 36 |
| Asynchronous direct reads, 8 at a time | 10, 6 | 50, 25 |

A probe of a filter is one cache miss. We took that for 10 ns when many overlap. **In the bank it costs about 70,** nearly all of it on the load itself, at either size. Each line is on a page of its own, so we suspect the virtual machine's page walks.

A payment asks about ten unspent serials, so with 110 filters and nothing else its floor is 1,100 misses, 75 µs, and one wrong read, 15 to 35 µs. The bank pays 140 µs more than an empty one.
Once tombstones have no filter, each unspent coin costs one read in each zone that is asked. No layout avoids that: a Cashu status query names no keyset, and the example's 4.4 trillion tombstones would need 5.5 TB of filters.
At 4,500 payments a second that is some 45,000 blocks a second, repeats included, which is all that this one disk does. The example bank has 36 SSDs for them.

## What each change gains

| Change | Its own gain |
|---|---|
| A job takes the look-ups of several reads, announces all their blocks, and then waits | Disk threads: 136 to 92 µs a payment, with tombstones, at 1,666 a second |
| A store keeps a locator only for keysets that need one | 6.9 bytes of the example's 80. Building it for the billion took 107 s, or a second for each keyset. Its share of the bank's gain was not timed apart. |
| Merges follow one source while they can, size a block with its last widths, and fill filters 64 keys at a time | `aged_store --coins 30000 --flushes 10 --weeks 120`: 15.9, 16.6, 16.4 s before, and 12.9, 14.0, 13.2 after. That includes a smaller locator, and tags that only the later build wrote. |
| Merges of closed keysets rest, unless more than six tables wait | The second in which a keyset is archived: p99 of 159 ms without, and 76 with. One run each. |
| A serial's runs are listed in one array | Not timed apart. Over four fifths of a search is now spent loading the filters' lines. |
| Filters' lines are tested a hundred at a time | Searching fell from 43, 44 and 47% of the stores' profile to 40 and 40%, at a hundred million records on a busy machine. It came after the table above. |
| The filter of tombstones goes before those of closed outputs while it is the smaller, and a merge hands it over | Not timed apart: the one run without it ended before a keyset was archived. Until tombstones outgrow memory it saves each unspent serial its read. |
| The index is searched from where the key should be; a poll that a memtable answers asks no old filter | Not timed apart |

**The locator** was the surprise. A store reads it only if that is cheaper than asking each keyset's filter, and with the advised memory it never is. So the example bank wrote, merged and scrubbed 3 TB that it never read.

## Not built

| Option | Why not |
|---|---|
| The locator's filter in place of the old keysets' own | Six probes for 110, in the same memory, and this benchmark would love it, since it spends only new coins. But a quarter of the scale model's coins would then cost a read, and it needs the locator's disk. Letting spends trust it would make a fault in it a double spend. |
| One filter for a group of keysets, or their lines side by side on one page | **This is what stands in the way:** probes are over a third of a store's time. Both must be rebuilt from blocks whenever a keyset joins or leaves. The example bank has 17 live keysets, and not 104. |
| Asynchronous reads | They would save up to 7 µs of 13, but need `unsafe`, a second path for containers that forbid them, and a cache of our own for repeated polls. |
| A filter of one bit for each tombstone | It saves 37% of their reads, where the same memory in ten-bit filters saves 10%. The example has no memory for either. |

## Bytes

`aged_store --coins 427246 --slots 1 --weeks 17 --fresh 1 --flushes 20` is one slot of the example bank. Its 69 bytes had left out the tags of outputs and the locator, so **the true figure was 80.1. It is now 72.8** with the memory that `tallow check` advises for status.
The model itself has unlimited memory, so it still builds a locator for its older keysets, of 2.9 bytes for a serial. The bank with a billion records built none.

| A one-coin payment, by arithmetic | Before | Now | What it buys |
|---|--:|--:|---|
| The spend id | 32 | 32 | A retry is told from a second spend. `spent_by` and receipts are hashes of all of it. |
| Two keys of 160 bits, less what their order implies | 31.8 | 31.8 | Nobody can find two outputs with one key, even with the hashing secret |
| The tag | 4.4 | 4 | After a loss, an output shows which spend it belongs to |
| Two denominations | 1 | 1 | Audits, and restore |
| Filters on disk | 3 | 3 | A start reads a twenty-fifth of the disk, and the scrub has a second copy of the keys |
| Heads of blocks, padding and indexes | 1 | 1 | A checksum and one read for each look-up |
| The locator | 6.9 | 0 | One read for a status query, when memory is short |

Only the locator and the tags' lengths were redundant. A block whose witnesses have one length now says so once. Old blocks are read as they are, and nothing is migrated.

The id, the keys and the tag are outputs of hashes that the store cannot compute, since it never sees the points. Among 2^34.7 keys, a set of 160-bit keys needs 160 - 34.7 + 1.44 bits for each. So the least is 32 + 31.7 + 4 = **67.7 bytes, with no denomination, filter or checksum.**
To reach 56, seventeen bytes must go, and each way gives up a promise:

| Cut | Saves | Costs |
|---|--:|---|
| A spend id of 20 bytes | 12 | Two spends with one id take 2^80 steps, and both would be signed. Every `spent_by` changes. |
| A serial's key of 96 bits | 8 | [An honest coin may read as spent](old-data.md#bytes), and a record no longer bears its write's key |
| No tags | 4 | After a loss, a retry cannot show that an output is its own |
| No filters on disk | 3 | A store reads every live serial at each start |

**What a byte costs in time.** With `--witness 32` that model took 13.6, 12.8 and 13.5 s of CPU, against 11.4, 11.0 and 11.1. So a byte costs each replica about 9 ns, and the missing seventeen 0.5 µs of a payment.
For the example bank, one byte is 0.48 TB in each zone, and 32 s of a zone's return after a day.

## A zone that was away for a day

A day is eight billion records of 39 bytes, which fill a link of 1 Gbit/s for 42 minutes. `bench/catch_up.py --zone` now stops all of a zone's nodes, and passes all of that zone's traffic through the one link.

| Lacked | Coins a second meanwhile | Round trip | Of the link | Ready after | A day, at that pace | Machine |
|--:|--:|--:|--:|--:|--:|---|
| 53.7 million | 46,300 | 10 ms | 94% | 18.2 s | **44 min** | Quiet, 32 cores |
| 33.6 million | 30,000 | 10 ms | 73% | 14.8 s | 57 min | 14 cores of a busy one |
| 19.6 million | 30,000, of which a fifth cleared | 30 ms | 15% | 42 s | 278 min | Load average of 85 on 32 cores |

Nothing in the bank stood in the way. In the first run no request failed, but p99 was 242 ms over its 22 s, with a zone returning behind a full link that is a Python relay.
The model has one store in each zone, one keyset, and 16 MiB of log. A real sequencer that fetched all of its 16 GiB would add 2.3 minutes.

The benchmark itself had been broken. Since memtables kept rows, its made-up records were dated at position zero, so none were copied and its audit failed.
