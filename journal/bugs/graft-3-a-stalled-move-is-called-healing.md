# graft-3: `status` says that a dead store is taking over ranges

**Found by** a model that tested a bank of real processes.

**How it showed.** A store died, and then the spare that was copying its ranges. `status` still said "other stores are taking its ranges".

**Cause.** The leader reports a store as moving once all of its ranges have an heir, whether or not it hears the heir.

**Fix.** If an heir is silent too, `status` names it and calls the move stalled. The metric `tallow_sequencer_absent_stores` still counts the first store as `moving`. It counts the heir as `stuck` when the zone has no other store up.

**Test.** `a_move_to_a_silent_store_is_called_stalled`.
