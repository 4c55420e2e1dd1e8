# awning-6: a frozen token holds the checkout at 'Confirming the payment' for ever, with no reason shown

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Freeze a keyset, and paste one of its tokens into a checkout. The page says only "Do not pay again".

**How bad.** Lasts as long as the freeze.

**Cause.** pay() passes no onDoubt. Caused by the fix of kiosk-22 (503 for frozen).

**Fix.** The page shows the last answer to its token.

**Cost.** None. That tab still follows its token until the thaw.

**Test.** `the_checkout_says_why_a_frozen_token_waits`.
