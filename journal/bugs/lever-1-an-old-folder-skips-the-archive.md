# lever-1: a recovery from a folder that is older than the archive skips it

**Found by** a tester of the operator's tools (a model).

**How it showed.** Four archived spends cleared again after `recover --accept-loss 0`, which said nothing of an archive.

**Cause.** The folder's silence was taken to mean that the bank had none.

**Fix.** Before it accepts a loss or a word on the disks, `recover` asks the sequencers whether their bundles or logs name one.

**Cost.** One more round of questions.

**Test.** `no_loss_is_accepted_from_a_folder_that_is_older_than_the_archive`.
