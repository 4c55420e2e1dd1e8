# satchel-8: `issue` said "no money was issued" of money that it had made

**Found by.** A tester of the clients (a model).

**How it showed.** A proxy passed the swap on and answered with a refusal. Nothing told the operator to run the command again.

**Cause.** The fix of coffer-5 keeps the swap after a refusal, which is not signed, but the message still believed it.

**Fix.** The message leaves the doubt open, and says that the same command finds any money that was made. The exit status is
unchanged, since a script would repeat a true refusal for ever on status 4. With `--order`, a false 90002 still gives status 3,
though the next run prints the token.

**Test.** `an_issue_that_has_cleared_makes_no_more_money_whatever_a_proxy_says_of_it`.
