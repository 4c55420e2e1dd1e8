# spec-21, spec-22: `pay` altered the lock that a request asked for

**Found by.** Testers of the clients (models).

**How it showed.** cashu-ts refused the coins, which then stayed locked. A delayed payment got a later locktime.

**Cause.** The request became an invoice, whose lock is a duration and always has a refund key.

**Fix.** The date is kept, and the refund key left out. A flag in the note lets the words make that token again. After the
locktime whoever holds such a token can spend it, as the request asked. A payee that runs Tallow accepts the refund key, so
its payers keep it as evidence.

**Test.** `a_stock_payee_gets_the_very_lock_that_it_asked_for_and_the_words_take_it_back`.
