# purse-1: a `SIG_ALL` witness passes the wallet's door

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** A coin whose witness signed a swap with no outputs was kept for good, and `balance` gave 4 from then on.

**Cause.** The fix of reports-6 made carried witnesses count, and the door tries a lock with no outputs.

**Fix.** A carried witness is not used under `SIG_ALL`, since nobody else can have signed the wallet's outputs.

**Cost.** None.

**Test.** `a_witness_for_other_outputs_opens_nothing`.
