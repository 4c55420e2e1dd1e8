# purse-3: `chown -R` between two runs costs a sale its 0

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** `receive` gave 4, the folder's owner or modes were set, and the next run made the swap for the first time and gave 5.

**Cause.** Any change of a file's status passed for a copy. That had cost only a scan, until the fix of wallet-4 made it cost the sale.

**Fix.** The stamp is the file's time of birth, where the file system keeps one. A backup of hard links shares that, so each command also marks the
old file before it replaces it. And a true copy asks about the coins before it repeats a swap: if they are unspent, nobody has reported them.

**Cost.** One status request for each token that is under way in a copy.

**Test.** `a_folder_whose_modes_or_links_change_is_no_copy_but_its_old_links_are`, `a_copy_calls_a_token_that_was_under_way_new_only_if_it_is_still_unspent`.
