# basket-9, lever-13: one coin of a keyset that was given up held up a whole wallet

**Found by.** Testers of the clients (models).

**How it showed.** After `rotate seed --give-up`, payments and scans waited for ever, and `balance` gave 4.

**Cause.** The bank neither lists such a keyset nor answers about it. The wallet still chose its coins and walked its
counters.

**Fix.** A keyset that a confirmed list lacks counts as frozen, and no scan waits for it. That alone left the coins of a
keyset that a recovery had undone frozen for ever, so `balance` still asks about one such coin, once.

**Test.** `a_keyset_that_the_bank_has_given_up_holds_up_no_other_coin`.
