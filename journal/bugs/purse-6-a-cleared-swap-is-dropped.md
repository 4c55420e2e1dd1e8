# purse-6: the upgrade drops a swap that has cleared

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** 0.3.0 had replaced a coin's oversized witness, and lost the reply to its swap. The upgrade dropped the deal.

**Cause.** The door judged the token's witness, and not the one that was sent.

**Fix.** A saved swap is judged by its own inputs.

**Cost.** None.

**Test.** The importer that replaced this code sends every saved swap again unchanged. `a_command_that_was_killed_at_any_write_can_be_run_again_after_the_upgrade` guards that, but no fixture has an oversized witness.
