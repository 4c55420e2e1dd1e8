# pouch-3: after 27 sales, an open wallet showed 5% of its money as available

**Fixed.** Found by a tester (a model), in Node and in Python.

**How it showed.** With the 27th token of 1,023, `available` fell from 26,598 to under 1,700, and the rest was `tiedUp` until the next payment.

**Cause.** A purse of over 256 coins begins a merge, which holds them. A call sends only its own order's requests, so the merge was never sent. A command then exits, which frees the coins. The library kept them held.

**Fix.** Each call [begins from the stored rows](../each-call-opens-the-wallet.md). The next order that reaches the bank makes the merge first.

**Test.** `all_takings_are_available_after_each_sale`.
