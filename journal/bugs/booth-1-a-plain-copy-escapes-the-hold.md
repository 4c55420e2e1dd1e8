# booth-1: a plain copy of a running server brings back a replaced key

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Serve a shop, and sell for 100. Run `cp -a merchant copy`. Sell for 10, run `configure cafe --new-key`, and kill the server.
Run `cp -a copy/. merchant`, and serve. There is no warning, the balance is 100, and the old key's withdrawal of 100 is `sent`.
If the folder is deleted before the copy is put back, the balance is 110 and the withdrawal gets `restored`. A folder made by `backup` is held either way.

The torn log that kiosk-18 names is the usual case, not a rare one. While four clients put about 150 orders a second, 59 of 92 copies by `cp -a` were not held.

**How bad.** A leaked key spends the shop's money, though docs/merchant.md says that any copy of the folder waits. The fix of kiosk-18 misses this, and did not cause it.

**Cause.** `cp` writes into the files that exist, so the stamp keeps its birth. A server changes its stamp only when it starts or makes a backup, so a copy from the same run fits.
For a torn copy, `Store::open` takes the removed stamps for a crash, and never learns whether they fitted.

**Fix.** `configure --new-key` replaces the stamp before it shows the key, so no earlier copy fits. A torn copy is held, since the server now
[notes the stamps](booth-3-a-failing-disk-passes-for-a-restore.md) before the wallet removes them.

**Cost.** One more commit for each new key.

**Not covered.** If no key was replaced, a copy from the same run that is put over the folder still passes for the original, as a snapshot does.

**Tests.** `a_copy_that_is_put_over_the_folder_does_not_bring_back_a_replaced_key` and `a_copy_whose_log_is_torn_is_held`.
