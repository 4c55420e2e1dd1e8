# seal-2: `recover` chooses removed stores that the new ones refuse

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it showed.** Every machine is replaced and every disk lost, but the new stores keep their file `access`. The old stores run from backups, and become the sources. The new ones refuse them, so each run ends with "no progress" and names no cause. With empty folders for the new stores, nothing is lost.
- **Cause.** No plan asked whether the owners of a range would accept the certificate of the store that they were to copy from. A log that went on from such a store had the same gap.
- **Fix.** If some slots would reach no owner, `recover` refuses before it changes anything. It names the removed stores, and says to stop them and give their folders by `--store-backup`, which needs no certificate.
- **Considered.** Having `is_refused` read each store's file. One store that refuses would then keep all the others from records that they can take.
- **Cost.** None in ordinary use.
- **Test.** No removed store is a source any more. `removed_stores_that_any_store_refuses_give_only_through_their_folders`.
