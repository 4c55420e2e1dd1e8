# awning-4: a rejected withdrawal stays sent while mints are paused or held, though the server has heard of the rejection

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Withdraw, `pause deposits`, and `reject` the payout. `PUT` and `GET` give 200, `sent`, until the pause ends.

**How bad.** Lasts as long as the pause. The money is in no balance meanwhile.

**Cause.** The state goes by the melt alone until the refund is minted.

**Fix.** Once the mint of its refund is saved, it is `pending`, and its amount is `tied_up`.

**Cost.** A withdrawal can go from `sent` to `pending`.

**Test.** `a_rejected_withdrawal_is_pending_until_its_money_can_come_back`.
