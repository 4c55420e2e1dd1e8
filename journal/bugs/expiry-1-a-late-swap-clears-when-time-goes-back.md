# expiry-1: a swap that was refused as late clears when log time goes back (open)

**Found by** the market, once its orders had expiries: seeds 20, 67 and 78 of a build that no commit replays. In each, wrong clocks took log time back.

**How it shows.** An order expires, and its token is refused. Two sequencers' clocks then jump back, and a delayed copy of the shop's swap clears. The shop says "expired" and has the money,
which a scan finds. The payer's `settle` proves that.

**Cause.** The bank judges a name's expiry by log time, which can go back.

**Fixed in the wallet.** An offer no longer expires while a swap for it is unanswered, and no new swap is sent once the shop's time is past the expiry.

**It is open** for a copy of a request that is still on its way after its refusal. The bank would have to judge by the furthest time that it has measured, which the ledger does not keep.
Until then the market gives no expiries in seeds whose time server lies.

**Test.** Expected to fail: `an_offer_stays_unpayable_when_the_banks_time_goes_back`. It runs against the wallet tests' model of the bank, which must follow any fix.
