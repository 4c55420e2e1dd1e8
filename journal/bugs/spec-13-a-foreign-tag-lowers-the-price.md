# spec-13: another payee's tag lowered the price

A tester of the wallet (a model) found that `pay` sent 5 for a request of 5,000, and printed `paid`, if the request's transport had
a tag `price` of 5. Tags are free for any payee to use, and the wallet took each for that of `tallow merchant`.

The tag now counts only beside a mark key, which is how the wallet already tells a Tallow payee. To ask for a known keyset
instead would make a retry's price depend on the bank's list of the day. The cost is that a retry of such an underpayment
by 0.5.0 gives 3. The test is `another_payees_tag_does_not_lower_the_price`.
