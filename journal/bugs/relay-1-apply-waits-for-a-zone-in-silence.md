# relay-1: `apply` waits for a lost zone without saying so

**Found by** a model that tested a bank of real processes.

**How it showed.** With a zone down and four voters in the other two, `apply` was to remove one of the four. It stayed at "handing the log and the vote ... (100%)". Payments went on.

**Cause.** The wait is right, since three voters would give one zone a majority. But `apply` gave the reason only when its patience ran out.

**Fix.** It says at once that it waits for the third zone, and so does the manual.

**Test.** `it_says_that_one_of_four_voters_waits_for_the_third_zone`.
