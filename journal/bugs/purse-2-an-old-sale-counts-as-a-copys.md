# purse-2: an unreported sale of 0.3.0 gives 5 after the upgrade

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** In a folder that had once been moved, a sale that was never reported gave 5.

**Cause.** The fix of wallet-4 compares a deal's round with the last copy. Deals of 0.3.0 have none, and so counted as older than any.

**Fix.** They count as older only than a copy that a later release has noticed.

**Cost.** A backup that was put back under 0.3.0 can still report a cleared sale twice.

**Test.** `an_earlier_releases_unreported_sale_is_new_until_the_folder_is_copied_again`.
