# booth-1: a plain copy of a running server brings back a replaced key

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Serve a shop, and sell for 100. Run `cp -a merchant copy`. Sell for 10, run `configure cafe --new-key`, and kill the server.
Run `cp -a copy/. merchant`, and serve. There is no warning, the balance is 100, and the old key's withdrawal of 100 is `sent`.
If the folder is deleted before the copy is put back, the balance is 110 and the withdrawal gets `restored`. A folder made by `backup` is held either way.

The torn log that kiosk-18 names is the usual case, not a rare one. While four clients put about 150 orders a second, 59 of 92 copies by `cp -a` were not held.

**How bad.** A leaked key spends the shop's money, though docs/merchant.md says that any copy of the folder waits. The fix of kiosk-18 misses this, and did not cause it.

**Cause.** `cp` writes into the files that exist, so the stamp keeps its birth. A server changes its stamp only when it starts or makes a backup, so a copy from the same run fits.
For a torn copy, `Store::open` takes the removed stamps for a crash, and never learns whether they fitted.

**A fix to try.** Replace the stamp in `configure --new-key`, as `Store::snapshot` does. `supersede` makes the old file anew, so the copy's row would not fit.
For torn copies, read both stamp files before `Wallet::open`, and hold the shops unless the saved stamp is one of them. See booth-3 too.

It is **open**. No fix was tried, and it has no test yet.
