# An audit without reading the records

## The problem

A store recounts 6 to 9 million records a second, so an audit of 4 TB took 4 to 8 hours. The scrub read a fixed 8 MiB a second, and took 5.5 days.

## Options

**A summary for each run, which the scrub verifies.** This was the first plan, and was dropped on paper. Summaries of runs do not add up:

- A copy and the log overlap, so two runs can hold one record until a merge meets both. Two serials can share a tombstone.
- A run stays live in only some of its slots during a merge, and spans several ranges. Each such edge would have to be read: up to 256 MB, for each run of each stack of 200 shelves.

**A summary for each range: its last recount, plus the records applied since.** Chosen. The log brings each record once, and nothing depends on the files' format.
The daily comparison already reads everything, so it checks the summary at no cost, and takes its place. The scrub goes on checking checksums and filters.

A third way was to have the scrub recount one epoch at a time. The daily comparison must stay, so that would read everything once more for the same bound of a day.

## What it gives up

A record that is lost or changed on its way from the log shows at once. One that a merge loses, or that someone plants in the files with a good checksum, shows at the next midnight or with
`--recount`. So summaries are used only above 250 million rows in a store, and the audit says how old the oldest check is.

A range that has been copied, repaired or split has no summary until its next recount, nor has any just after an upgrade. An audit before that takes as long as it used to.
Tombstones of an epoch that was archived since the last recount are not compared.

Each record is hashed once more on the store's main thread. That cost was not measured. Nor was an audit timed on a large bank: the test holds back every job that could
recount, and the audit passes without them.

## The scrub

Its steps stay at 8 MiB, and the pause between them shrinks so that full steps would cover the store in 16 hours. For 4 TB that is 70 MB/s. It no longer waits behind merges for a thread.
Its effect on p99 at that pace was not measured.
