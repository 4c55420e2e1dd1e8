# heir-2: the backup of a replaced store is not used if any disk remembers the removal

**Open.**

- **Found by** a tester of the fixes of vault-4 to 6 (a model), on real processes.
- **How it shows.** New stores lose their disks, and only their predecessors were backed up. The sequencers keep theirs. Every coin that was ever spent can clear again, under the stated loss.
- **Cause.** The chosen history does not list those stores, and every node that follows it refuses their certificates for good.
- **Done.** `recover` names such a store if it answers and has more than the source, and asks for the value of the missing records even under an unknown loss.
  In the report's own script it still does not: no disk lists the old stores any more, so they are never asked. The bound that it states there is right.
- **The fix to try.** Have the order to glean lift a donor's revocation, for that source and until the generation begins. It would let a machine that was removed as stolen add records, so it needs the operator's word for each. It was not tried.
- **Tests.** `a_replaced_store_that_cannot_be_used_is_named_and_its_value_asked_for`. `the_backup_of_a_replaced_store_is_used_though_a_log_remembers_its_removal` is expected to fail.
