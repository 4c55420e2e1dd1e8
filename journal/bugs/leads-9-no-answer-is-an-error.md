# leads-9: `restore` and `init` exit with 1 when the bank gives no answer

**Found by** a tester who followed up leads (a model).

**How it showed.** A script that repeats on 4 gave up.

**Cause.** Making a folder turned an unknown outcome into an error.

**Fix.** `cli::run` gives 4 for any error that is an unknown outcome. That covers `gateways` too.

**Cost.** Those commands give 4 where they gave 1.

**Test.** `a_wallet_that_cannot_be_made_for_want_of_an_answer_gives_4`.
