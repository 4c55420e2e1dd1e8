# seal-1: an older `admin/` hid the keysets that the vault kept

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it showed.** After a total loss, the newest vault was unpacked beside an `admin/` from before a `rotate seed`. All 10 coins signed since got a final 12001.
- **Cause.** The fix of crate-5 copied `vault/seen.json` only if `admin/` had none.
- **Fix.** That condition is gone. The copy already keeps the further of the two marks.
- **Cost.** Whatever writes the bundles now reads both files, and refuses a damaged one by name.
- **Test.** `the_admin_folder_keeps_the_further_of_its_own_view_and_the_vaults`.
