# booth-6: a rejected withdrawal stays sent while the active keyset is frozen

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Sell for 100, and withdraw 60. Run `tallow freeze 1` and `tallow treasury reject 1`. Each `GET` or `PUT` of the withdrawal gives 200, `sent`, and the 60 are in no part of the balance.
After `unfreeze` it is `returned`. With `pause deposits` in place of the freeze it is `pending`, and `tied_up`.

**How bad.** It misleads while the freeze lasts: docs/merchant.md says that a rejected one is `pending` until its money is back. The fix of awning-4 misses this, and did not cause it.

**Cause.** The server knew of a rejection only by the swap that mints the refund. The wallet hears that the refund is paid, but saves that swap only once the keyset has thawed.

**Fix.** The payment's row notes the rejection as soon as the bank tells of it. The state and `tied_up` both go by `Order::is_rejected`.

**Cost.** One field in the row of a rejected withdrawal.

**Test.** `a_withdrawal_that_is_rejected_in_a_freeze_is_pending`.
