# treasury-known-edge-11: after an unknown loss a melt is paid again, and no total shows it

**Found by** a tester of the treasury (a model).

**How it showed.** With a loss of 0 accepted, 384 was paid out for coins of 256.

**Cause.** The accepted amount limits only overdrafts, and the books have forgotten the melt.

**It is open.** No fix has been tried. Nobody but the core system knows of the melt, and it does not know the coins. At best its total could be taken off the books.

**Test.** `a_melt_that_the_core_system_has_paid_is_not_paid_again_beyond_the_accepted_loss`, which is expected to fail.
