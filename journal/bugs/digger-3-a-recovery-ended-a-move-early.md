# digger-3: a recovery from the disks ended a move before the new archive was complete

- **Found by** a tester (a model) of the fix of [ebb-3](ebb-3-a-move-split-the-spends.md), who erased two sequencers during a move, and recovered with `--without archive`.
- **How it showed.** The leader named the incomplete place at once, though the old one worked. A later restore from the old one freed 10 of 10 spent coins.
- **Cause.** Any new generation ended the old place's charge, so that a drill could never write to the live bank's.
- **Fix.** It keeps its charge while the log moves to the bundle's own place. The new generation writes there only once it has read that own place, and seen that no recovery has taken it over.
- **Tests.** `the_old_place_stays_in_use_after_a_recovery_from_the_disks`, and `a_recovery_that_has_taken_over_another_place_writes_nothing_to_the_old_one`.
