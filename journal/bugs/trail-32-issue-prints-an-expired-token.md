# trail-32: `issue --order` printed an expired token as if it were money

**Found by** a tester of old leads (a model).

**Cause.** A repeat printed the order's record, and never looked at its keyset.

**Fix.** It asks the bank. If the keyset has expired and any coin is unspent, it prints no token and gives 3. A token that was collected is printed as before.

**Cost.** A repeat needs the bank, and gives 4 without it.

**Test.** `a_repeated_issue_says_that_its_token_has_expired`.
