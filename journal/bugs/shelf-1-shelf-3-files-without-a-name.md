# shelf-1, shelf-3: a removed file counted as saved

**Found by** a tester of the stores and sequencers (a model).

**How it showed.** The runs of each running store were removed, or the log files of each running sequencer. `status` and `audit`
passed, and new spends were signed. After a restart those spends were gone.

**Cause.** Reads, writes and syncs succeed through a handle whose file has no name. Its blocks are freed when the process ends.

**Fix.** `File::keep_name` compares the inode behind the name with the open one. If they differ, it copies the file back from the
handle and logs an error. It runs after each sync of the log and of `seen`, before each manifest, and in each step of the scrub. If
the folder itself is gone or replaced, the node stops, since that path may be another process's. A sequencer's old segments are not
open, so it lists its folder every 5 s, and a missing one raises the alarm for damage.

The tester proposed to stop when the link count is zero. But stopping is what frees the blocks, so one `rm` on all three machines
would still have lost everything. And the link count misses a file that was moved.

**Cost.** Two `stat` calls for each write of the log, and for each part of a run at each manifest.

**A bug that this uncovered.** The listing changed the random draws of `a_wrong_word_on_the_disks_clears_nothing_even_if_the_bucket_is_slow`,
which then failed. A follower stopped waiting for its first look at the archive as soon as it had a leader, even one that was still
waiting itself. If it won the next election, it served. Now the leader must have committed more than its opening.

**Tests.** `a_file_that_has_lost_its_name_is_written_again_but_never_into_another_folder`,
`files_that_are_removed_under_every_running_store_are_written_again`,
`a_commit_after_the_removal_of_every_log_file_outlasts_the_process_and_the_removal_raises_an_alarm`.
