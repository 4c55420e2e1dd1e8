# steward-1: a restore from a vault that was backed up during a rotation of certificates revoked every node

- **Found by** a tester (a model), who backed up the vault after step 1 of `rotate certificates`, as the manual says, finished the rotation, and lost the region.
- **How it showed.** `recover` installed books that revoke the old authority, and every node shut out every other. Each message then named a command that failed, and once `recover` exited with 0.
- **Cause.** With no leader, `bundles` took the members from the archive, and not the authorities. Tests on one computer missed it, since other folders there show the later steps.
- **Fix.** `bundles` takes the authorities too, or names `rotate certificates --at-once` if the vault lacks their key. If the bucket was away just then, `recover` refuses before it changes anything.
- **Tests.** `archive_vaults.rs`, on real processes.
