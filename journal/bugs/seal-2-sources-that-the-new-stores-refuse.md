# seal-2: `recover` chooses removed stores that the new ones refuse

**Open.**

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it shows.** Every machine is replaced and every disk lost, but the new stores keep their file `access`. The old stores run from backups, and become the sources. The new ones refuse them, so each run ends with "no progress" and names no cause. With empty folders for the new stores, nothing is lost.
- **Cause,** by reading. `Inventory::is_refused` looks only at the revocations in a node's books, and not at `RecordHoldings::refused`. So `pass_over_removed` counts a refusing store as an heir.
- **The fix to try.** Have `is_refused` read both. If a refused store alone holds some slots, stop before the generation begins, and name the stores that refuse it. It was not tried, for lack of time to check a change of recovery.
- **Test.** `no_store_is_to_copy_from_a_removed_one_that_it_refuses` is expected to fail.
