# ark-11, ark-13, ark-17: a drill touches the live bank

**Found by** a tester of the archive (a model).

**How it showed.** The live bank stopped on moving to a drill's folder (ark-11), and when a drill took its archive over (ark-13). A drill's `apply` marked the real archive as left (ark-17).

**Cause.** Nothing read a new place before the move, and `recover` ignored the plan.

**Fix.** `apply` refuses a place that holds another generation. `recover` refuses if the plan and the bundles differ. Only a leader marks an archive, and only its own. Running these cases again showed that `apply` also asked moved nodes at their old addresses, which in a drill are the live bank's. It now asks there only for a node that is down at its new one.

**Cost.** `recover --accept-loss` waits up to 5 s more for a silent sequencer. A folder that the operator has not mounted cannot be checked.

**Test.** `the_bank_does_not_move_to_a_place_in_which_a_drill_has_run`, `a_drill_from_a_folder_that_once_named_the_live_archive_writes_nothing_there`.
