# lever-9: a freeze of every epoch ended by itself

**Found by** a tester of the operator's tools (a model).

**How it showed.** If the freeze outlasted an epoch before `rotate seed`, a new keyset of the stolen seed opened unfrozen, and money was issued under
it.

**Cause.** Every epoch opens unfrozen.

**Fix.** If the active epoch and the next are frozen, the leader appends a freeze for each epoch that it opens.

**Turned down.** Inheriting the freeze in the view would change what the entries of old logs do, and nodes replay those from different checkpoints.

**Cost.** A leader that dies between those two entries leaves the new epoch unfrozen, which `status` shows an epoch before it is active.

**Test.** `a_freeze_of_every_epoch_covers_those_that_open_later`
