# winch-2: each repeat of a recovery with a backup granted its loss again

**Found by** a tester of the operator's tools (a model). It is **open**.

**How it showed.** Put old disks in every store, and accept a loss of 40. Then run `recover --accept-loss 100 --store-backup FOLDER` three times, with a newer
folder. Each run stopped the bank, began a generation and added to the accepted loss: 140, 240, 340. That sum can never be lowered.

**Cause.** A recovery seals each node that it has read. It changes nothing in a folder, so nothing showed that one had been read.
