# winch-2: each repeat of a recovery with a backup granted its loss again

**Found by** a tester of the operator's tools (a model).

**How it showed.** Put old disks in every store, and accept a loss of 40. Then run `recover --accept-loss 100 --store-backup FOLDER` three times, with a newer
folder. Each run stopped the bank, began a generation and added to the accepted loss: 140, 240, 340. That sum can never be lowered.

**Cause.** A recovery seals each node that it has read. It changes nothing in a folder, so nothing showed that one had been read.

**Fix.** A loss lists the fingerprints of the folders that its recovery read, and the command treats such a folder as sealed. A later loss that may have
taken those records voids that, as it does for a node.

Listing the folder's last entry would not do. Another store's folder can stand at the same entry with other ranges, and a second copy of a damaged backup can have
more records. So the fingerprint covers the node, its holdings and each stretch that cannot be read.

**Cost.** A new field of `Loss` in format 6.

**Tests.** `a_recovery_that_has_read_a_backup_grants_its_loss_once_however_often_it_is_repeated`, `a_damaged_folder_is_known_again_and_one_that_has_more_is_not_taken_for_it`.
