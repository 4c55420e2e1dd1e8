# keel-1: an epoch that a recovery opens early takes a number that is in use

**Found by** a tester of the core (a model), by reading. It was shown only in a unit test.

**Cause.** If another history has archived the active epoch, a recovery opens the next ones. It counted on from the last number, which a third keyset in the list may have. Records and books are filed by number.

**Fix.** It passes over numbers that are in use, as log time does. That costs nothing.

**Test.** `an_epoch_that_opens_early_takes_no_number_of_another_history`.
