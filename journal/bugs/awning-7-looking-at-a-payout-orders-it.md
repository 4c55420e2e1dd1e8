# awning-7: a teller payout that the customer left during a pause, for its wrong account, is made when the customer opens it in the list to see what became of it

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Cash out at the teller while payouts are paused, and go Back. After the pause, open "Unconfirmed payout" in the list. The account is paid.

**How bad.** One click, or Forward, or a restored tab, pays the account that was given up.

**Cause.** Following the link orders the payout. Caused by the fixes of screen-1 and screen-3.

It is **open**.
