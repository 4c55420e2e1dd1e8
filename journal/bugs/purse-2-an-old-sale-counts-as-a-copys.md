# purse-2: an unreported sale of 0.3.0 gives 5 after the upgrade

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** In a folder that had once been moved, a sale that was never reported gave 5.

**Cause.** The fix of wallet-4 compares a deal's round with the last copy. Deals of 0.3.0 have none, and so counted as older than any.

**Fix.** They count as older only than a copy that a later release has noticed.

**Cost.** A backup that was put back under 0.3.0 can still report a cleared sale twice.

**Test.** `a_command_that_was_killed_at_any_write_can_be_run_again_after_the_upgrade` demands a 0 for the unreported sales of each old release. No fixture was moved under 0.3.0, so none guards that case.
