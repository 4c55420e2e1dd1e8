# tallyman-3: a killed history's last spend is dropped when its folders are pooled

**Found by** a model that pooled random histories on real processes. It is open, and release 0.6.0 has it too.

**Steps.** In one history, swap a coin, and kill every node about 0.2 s after the answer. In another, spend the same coin. Give that one all of the first's stores and sequencers by `--store-backup`, and accept the loss. Retry the swap.

**How it showed.** The retry got 11001 in three runs of four, and `honoured_twice` lacked the coin. Earlier swaps got their first answers.
It did not show in one run after SIGTERM, or in three in which one zone of the first history ran as nodes.

This is not the limit of [kb-7](kb-7-pooling-cannot-keep-everything.md), which needs that no node remembers the commit. Running one store and one sequencer on those same folders afterwards, and recovering again, gave 200 in two tries of three. The third was not traced.

**Cause, by reading.** A commit reaches a log's disk only with the next write, so the last claim is in every log's uncommitted suffix. Two rules then lose it.

- A store's `Backup::seen` gives only its checkpoint's mark, and not the later ones in the folder's `seen`.
- `Facts::keeps` drops a claim whose coin another spend holds, even if a mark shows that it committed.

**A likely fix.** Read `seen`, and count a folder's log as committed up to the furthest mark that it holds. The claim is then pooled like any other.

**No test yet.**
