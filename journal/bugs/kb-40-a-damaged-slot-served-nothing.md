# kb-40: a slot that was damaged in every replica served none of its records

**Found by** a reader of the manual and the journal (a model).

**How it showed.** Three stores each lost the same run. A retry whose records were in their other runs got 503 until an operator ran `recover`.

**Cause.** A damaged store cannot say "absent", and it withdrew the whole slot to make sure of that. But a record is written once, so one that is found is true whatever else is missing.

**Fix.** In a damaged slot a look-up searches the memtables and the runs that have no known damage. It answers with the record, or else "unavailable". A look-up of a key's lowest kin rests on other keys being absent, and so is always unavailable there.

**Turned down.** Reading the sound blocks of a damaged run too. A run also counts as damaged when it is another store's file, whose blocks can pass their checksums.

**Cost.** If one secret was spent under two keysets, a status query that names neither may be shown the older. The answer names its keyset, as it always does.

**What remains.** A new spend needs its keys to be absent, so it waits for a repair or a recovery. So does a status query for an unspent coin. The lost run may have held that very key.

**Test.** `stores_that_all_lack_one_run_serve_the_records_of_their_others`, which failed before.

## An attempt to beat what remains

A model that wrote neither the fix nor the argument tried to beat it. [The waits in `recover`](kb-38-the-bank-waits-for-an-operator.md#the-last-row) have their own attempt.

| Attempt | Verdict |
|---|---|
| Ask the lost run's filter, or its index | They are in the same file. If every replica has lost it, a run in which it held the key and one in which it held another of that value leave the same rows and books. |
| The same, when only a block is damaged | This works. A sound filter would clear nearly every new key. |
| Have the replicas vote | Three that lack different runs could have every record between them. Counting their union shows that, and a vote does not. |

**Verdict:** it stands for a run that every replica has lost. For lesser damage the wait could be avoided, and that is the open bug [shelf-4](shelf-4-damaged-stores-forced-an-allowance.md).
