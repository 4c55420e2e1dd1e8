# booth-6: a rejected withdrawal stays sent while the active keyset is frozen

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Sell for 100, and withdraw 60. Run `tallow freeze 1` and `tallow treasury reject 1`. Each `GET` or `PUT` of the withdrawal gives 200, `sent`, and the 60 are in no part of the balance.
After `unfreeze` it is `returned`. With `pause deposits` in place of the freeze it is `pending`, and `tied_up`.

**How bad.** It misleads while the freeze lasts: docs/merchant.md says that a rejected one is `pending` until its money is back. The fix of awning-4 misses this, and did not cause it.

**Cause.** The server knows of a rejection only by `order.swap`. Going by the code, `Shop::mint` hears that the refund is paid, but waits for a usable keyset before it saves a swap.

**A fix to try.** Save in the payout that its refund is paid as soon as the bank says so, and let the state and `tied_up` go by that.

It is **open**. No fix was tried, and it has no test yet.

[A patch](booth-2-5-6.patch) has a test that was seen to fail, and for booth-2 and booth-5 a fix that was never run. It is not merged.
