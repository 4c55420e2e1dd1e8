# Payouts on file

**The problem.** The ledger listed every payout that was owed or not yet settled. That gave [ack-1](bugs/ack-1-a-refused-acknowledgement-counts-later.md), [again-1](bugs/again-1-every-poll-carried-the-payouts.md), a limit of 10,000 with its own
fairness rule, and no statement of past payouts. Deposits already showed the way: records in the stores, under a hash of their number.

**The hard part** is that forks use a number again, a recovery pools their records, and the first record of a key stands. `doubtful` must list every fork's payouts, and stores answer only for keys that the asker knows.
These were weighed on paper; only the last was built.

| Key | Why not |
|---|---|
| The number, and the quote as a second record | The second survives pooling, but nobody can find it without knowing the quote. |
| The number and the term | A leader that is resumed from an image writes one term twice. The ledger would also need each term's numbers. |
| A hash chain, with each ledger holding its head | One round trip for each payout, or a skip list. One lost record hides all before it. |
| The number, with `recover` reading each donor's payouts and filing them again | Stores, logs, folders and the archive would each need a reader. |
| The quote, with a scan of the shelf | A daily `doubtful` would read every payout ever made. |
| **11 bytes for the number, then 7 for the payout** | Chosen. |

Keys that share 13 bytes already share a memtable's bucket and a run's block, so a look-up for "the next key with this start" took about 20 lines of the engine. It cannot use filters, and reads a block of each run of that one shelf.
Its answer also says that no lower key is written, so unlike other records it needs a position. Until a loss is accepted, a page takes one round of look-ups; after one, at least two, on both copies.

**Whose is a number?** A first plan left a contested number out of the feed, but an older core system that reads only the feed would then miss a payout of the surviving history. So each record names its entry, and the signer compares that with the log's
outline. If a term was written twice, or is over 512 terms old, both may pass, and both are listed: a repeated number is better than a hidden payout.

**What it costs.** Every store used to have the owed payouts in its ledger, so they outlasted the loss of any range. Now they are records. Each is filed in the first slot and the last, so one lost range takes none in a bank that has several. If both go, the feed says
`missing`, and only an archive has them. The owed value needs no list either: each record has the running sum, and an acknowledgement carries that of its last payout.

**Migration.** Replaying an old log must give the same ledger as converting its checkpoint, so old entries still build the old list. The first leader files it, before any other claim, with ordinary claims that the log holds. The feed gives no answer until they commit.
