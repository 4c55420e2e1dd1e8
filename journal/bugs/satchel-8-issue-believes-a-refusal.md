# satchel-8: `issue` said "no money was issued" of money that it had made

**Found by.** A tester of the clients (a model).

**How it showed.** A proxy passed the swap on and answered with a refusal. Nothing told the operator to run the command again.

**Cause.** The fix of coffer-5 keeps the swap after a refusal, which is not signed, but the message still believed it.

**Fix.** The message leaves the doubt open, and says that the same command finds any money that was made. The exit status is
unchanged, since a script would repeat a true refusal for ever on status 4.

With `--order`, a false 90002 gave status 3, since the search for the earlier swap sent it again and believed the next refusal. It now
restores the swap's outputs, whose signatures prove themselves, and gives 3 only if the bank also calls the name used. A proxy that forges
those two answers as well can still hide the token until it is mended.

**Test.** `an_issue_that_has_cleared_makes_no_more_money_whatever_a_proxy_says_of_it`,
`an_order_is_not_refused_because_a_proxy_says_that_its_name_is_used`.
