# lever-9: a freeze of every epoch ended by itself

**Found by** a tester of the operator's tools (a model).

**How it showed.** If the freeze outlasted an epoch before `rotate seed`, a new keyset of the stolen seed opened unfrozen, and money was issued under it.

**Cause.** Every epoch opened unfrozen.

**First fix.** The leader appended a freeze after each epoch that it opened. A leader that died between the two entries left it unfrozen.

**Fix.** The view opens an epoch frozen if the active one and the next are. That must not change what old logs do, since nodes replay those from different
checkpoints. So it begins with the command `InheritFreezes`, which the leader appends before it first moves the time of a frozen bank.

**Cost.** A command and a flag in format 6.

**Tests.** `a_freeze_of_every_epoch_covers_those_that_open_later`, `no_entry_of_a_frozen_bank_leaves_an_epoch_unfrozen`
