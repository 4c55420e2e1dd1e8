# crate-5: coins of a new seed died if `admin/` was restored from the vault

- **Found by** a tester of recovery (a model), on real processes.
- **How it showed.** The nodes' backups were older than a `rotate seed`, and the operator's folder was restored by the manual. Every coin signed since the rotation got a final 12001, though the vault had its seed.
- **Cause.** The fix of operator-3 kept the keysets of a seed only in `admin/seen.json`, which is in no backup and which `bundles` could not write.
- **Fix.** `rotate seed` ends by copying that file into the vault. Whatever writes `admin/` puts it back if it is missing, or older ([seal-1](seal-1-an-older-admin-folder-hid-the-vaults-keysets.md)).
- **Left.** The vault's backup must be from after the command has ended, as the manual asks. The one that it asks for halfway cannot have keysets that do not exist yet. A rotation that was interrupted after its commit, or made by an earlier release, leaves no copy until the next.
- **Cost.** A second backup in each rotation of the seed.
- **Test.** `a_lost_admin_folder_gets_its_view_back_from_the_vault`. The tester's script passes.
