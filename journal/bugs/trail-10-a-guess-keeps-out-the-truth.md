# trail-10, pocket-22, kiosk-14: a restored wallet took its guesses for facts

**Found by.** Testers of the clients (models).

**How it showed.** After one mistyped amount, a backup refused the true deposit and invoice, or refunded 180 of 100. The
words missed a paid deposit that came after unpaid ones.

**Cause.** Terms that the bank had never confirmed were final, and a search for deposits stopped at the first unpaid number.

**Fix.** A wallet that has ever scanned asks the bank before it refuses another amount for an unpaid order, and the paid one
wins. It also asks about the next ten deposits of an amount, for ten requests. A paused `deposit` takes no number. A refund
whose amount cannot be traced counts as all that is left, so that order can have no more.

**Test.** `forgotten.rs` in the wallet's tests.
