# awning-7: a teller payout that the customer left during a pause, for its wrong account, is made when the customer opens it in the list to see what became of it

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Cash out at the teller while payouts are paused, and go Back. After the pause, open "Unconfirmed payout" in the list. The account is paid.

**How bad.** One click, or Forward, or a restored tab, pays the account that was given up.

**Cause.** Following the link orders the payout. Caused by the fixes of screen-1 and screen-3.

**Fix.** Opening a link only previews its payout. The page shows the amount and the account, which also fixes screen-8, and a click orders it. If a coin is spent, the preview sends the melt, which then orders nothing and tells whose spend that was. The page keeps looking, since an earlier click may still be on its way.

**Cost.** One more click, and one more request. The test of screen-1 now stops the stores after the preview, and sends the click's request once more, since a reload no longer does.

**Test.** `the_teller_shows_a_payouts_amount_before_it_pays_and_again_when_it_is_reopened`.

Its script now stops at the question. A copy with the click no longer shows the bug.
