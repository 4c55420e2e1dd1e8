# wallet-10: a backup that `rsync -a` puts back is not noticed

**Found by** a tester of the wallet (a model).

**How it showed.** The shop showed its old balance, and wrote an invoice on outputs that were signed, so an honest token was refused.

**Cause.** The stamp was the time of status of `line.json`, in a file of its own. Neither file ever changed, so `rsync` skipped both.

**Fix.** The stamp is in `state.json`, and is of an empty file that each command makes anew. So any older state is noticed, whichever other files come
back.

Rewriting one file and then its stamp would make a command that is killed between the two look like a copy, and cost its sale the 0 (wallet-4). Two
files take turns for that reason. Deleting the old one broke a backup that had listed the folder just before, so it is made anew instead.

**Cost.** Three more syncs and a write of the state in every command. A state from the middle of the very last command still passes, if only changed
files are put back.

**Test.** `an_old_state_is_noticed_though_unchanged_files_were_left_alone`.
