# Restoring from the archive at the stores

## The problem

Every record passed through `tallow recover`, one parcel at a time: about 360,000 records a second from the log, on a busy machine. Reading the code showed worse to come.
Each parcel of 4 MiB became a run, and each later parcel was compared with all of those, so that no key would get two records. That is quadratic.
The reader also fetched 16 MiB for each parcel, and fetched again what did not fit.

## What was chosen

- **The store reads the bucket.** The command sends the first parcel, whose cursor names the archive. A store that has the same archive goes on from there. On any error or damage it
  hands the cursor back, so one place still reports trouble and decides what may be skipped. A new kind of lot would have needed a way to report both.
- **Records of one generation and chain are not compared with each other.** Such a log writes no key twice. They go through the memtables like those of the live log, under the same
  back-pressure. Where the generation changes, the store saves all and compares what follows with it, so the later history's record still stands.
- Fetching, sorting and inserting overlap, on three threads.

Sorting large batches straight into runs, and merging afterwards, was considered. It writes less, but leaves thousands of files for each shelf until the end.

## Figures

Seconds until payments clear, for about 11 million records in a folder, from `bench/archive.py --restore --folder`. Each is one run, on 32 cores with a load average of 100 to 170.

| From | Through the command | At the store |
|---|--:|--:|
| The log | 59.4 | 16.0 |
| A base | 7.6 | 9.1 |

So a base gained nothing here, where the command is as near as the store. The changes were not measured one by one.

## What is left

- No restore of 500 million records was timed, and none over a limited link.
- Each range reads the whole log, and decodes it on one thread. A base is written by one thread.
  The log is read only back to the range's last base, and a new bank has two ranges for each store, so one pass for each store would at best halve that reading. It was not built.
- Lots from a sequencer's log or a folder still compare each batch with all before it.
