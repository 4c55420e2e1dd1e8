# reel-1: a store that left in the lost history was not named as missed

- **Found by** a tester of the whole bank (a model), on real processes.
- **How it showed.** A store was backed up after the other zones, and then replaced. Every disk was lost. `recover` did not name it, took `--accept-loss 0`, and 20 spends that its backup held cleared again.
- **Cause.** The fix of hinge-2 covered only stores that had also joined after the chosen copy. One that the copy lists can have run on past it just as well.
- **Fix.** While history may be lost, every store that was removed after the chosen copy is missed, unless it answers with a disk that is not empty.
- **Cost.** Such a recovery needs each of those backups, or an amount that covers `unrecorded` and is above 0.
- **Tests.** `a_store_that_left_in_lost_history_is_missed_though_the_backups_agree`. Two older tests expected such stores to go unnamed, and now expect their names: that of hinge-2, and
  `doing_without_the_backups_of_removed_stores_takes_the_value_of_their_records`.
