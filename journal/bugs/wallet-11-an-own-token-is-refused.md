# wallet-11: a token that this wallet received is "refused for good"

**Found by** a tester of the wallet (a model).

**How it showed.** A token that had paid with `--invoice` got 3 when it came again alone. And a copy whose scan had no answer gave 3, and later 5.

**Cause.** A deal's name includes its invoice. And the command ignored whether the scan had ended.

**Fix.** `token-ID.json` says which deal cleared a token's coins, and `receive` without an invoice of the wallet's goes to that deal. A spent token
gives 4 while a scan is open. Tokens that 0.3.0 cleared have no such file, and finding their deals would let any stranger make the wallet read all its
invoices.

**Cost.** One more small file for each sale by invoice.

**Test.** `a_token_that_is_handed_in_again_is_known_and_is_no_new_income`, `a_copy_knows_a_token_that_it_has_received_before_its_scan_has_ended`.
