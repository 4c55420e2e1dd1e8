# lapse-1: a token that is made while the bank's time is behind is taken back early

**Found by** the market, at seeds 43, 84, 100 and 125 of commit 80426c80, once its judge no longer excused every token that came back unseen.

**How it showed.** A payment ended as "back" moments after its token was made. No money was lost.

**Cause.** A deadline is a tenth of the coins' life before their expiry, and that life was counted from the bank's last time. A gateway that was cut off, or a bank that was catching up, gave one that was
hours or more behind, so the tenth was longer than the whole life. By reading, 0.4.0 counts in the same way.

**Fix.** A payment gets its deadline only while the time and the keysets are both confirmed and current, in a later command if need be.

**Wrong guess.** Counting from the time with its lag was tried first. At seed 82 a token then expired, with a deadline at its very end: that time can be past the expiry of the keyset that is still listed as active. Waiting for a lag of zero let tokens expire at seeds 162 and 165, since a small lag can last.

**Cost.** Such a payment is printed without its last day.

**Test.** `a_token_that_is_made_while_the_banks_time_is_behind_is_not_taken_back_early`.
