# tallyman-3, ebb-5: a killed history's last spend was dropped when it was pooled

**Found by** a model that pooled random histories on real processes. A second tester (a model) made it repeat. Releases 0.6.0 and 0.7.0 have it.

**How it showed.** One history swapped a coin, and was killed 0.15 s after the answer. Another spent the same coin, and was given the first one's folders. The swap's retry got 11001, and `honoured_twice` lacked the coin, in 3 runs of 3.

**Cause.** A commit reaches a log's disk only with the next write, so the last claim was in every log's tail. There a recovery drops a claim whose coin another spend holds. A store knew of the commit, but its folder showed only its checkpoint, and not the mark in its file `seen`.
A sequencer that ran on such a disk did not take a mark for a commit either, which explains why starting nodes on those folders had helped in only two tries of three.

**Fix.** A store's folder shows that mark. A log counts as committed up to any entry of its tail that a mark names by its hash, both as a folder and as a fenced sequencer. The claim is then pooled like any committed one.
Writing stand-ins for a tail's claim was weighed too. A claim cannot carry a stand-in's witness, and it would be a second way to pool.

**What is left.** If no node or folder in reach has the mark, [kb-7](kb-7-pooling-cannot-keep-everything.md) applies. A sequencer's folder that an earlier recovery has read is not read again when a store's folder comes later.

**Tests.** `a_folder_counts_its_tail_as_committed_up_to_a_mark`, `a_fenced_sequencer_counts_its_tail_as_committed_up_to_a_mark` and `a_backup_shows_the_commits_that_its_store_met_after_its_last_checkpoint`.
