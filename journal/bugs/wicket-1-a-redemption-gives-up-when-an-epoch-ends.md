# wicket-1: `treasury redeem` gave up when an epoch ended under it

**Found by** a chance failure of `a_shop_that_was_off_until_its_coins_were_archived_has_them_redeemed` on an overloaded machine. **Fixed.**

**Symptom.** The command exited with 4 and "the active keyset has just changed". A repeat worked, so no money was at risk.

**Cause.** It reads the active keyset, saves its outputs, and then sends them. It left it to the next run to make others if the keyset stopped signing in between.

**Fix.** It makes new outputs at once if the bank now lists another active keyset.

**Check.** With epochs of 4 s and the save's sync delayed by 9 s, the old program exited with 4, and the new one with 0 after two attempts. **No test yet** forces that delay.
