# salvage-5: a follower waited for good for an old log file that could not be opened

- **Found by** a reader of the fix of [salvage-4](salvage-4-a-failed-read-was-damage-for-good.md) (a model). It was reproduced on the sequencers' rig only.
- **How it showed.** The leader lacked the right to read one old file. A follower on an empty disk was never filled, and no alarm said why. The leader also told stores that its log was whole,
  so one could give up its complete slots and count on reading them again.
- **Cause.** Such an error no longer counted as damage, however long it lasted. So every snapshot was taken from before that file.
- **Fix.** Once reads of a file have failed for 3 s, snapshots begin after it, the log is not called whole, and the alarm `history` names it. It is tried every 2 s, and all that ends when it can be read.
- **Not changed.** A recovery still counts on the file, and stands still until it can be read or its sequencer is stopped. Passing it over would give up records that a `chmod` can save. Nor is the file trimmed early.
- **Cost.** A follower that is filled meanwhile gets a shorter log.
- **Test.** `an_old_file_that_stays_unreadable_holds_up_no_follower_and_counts_again_once_it_can_be_read`.
