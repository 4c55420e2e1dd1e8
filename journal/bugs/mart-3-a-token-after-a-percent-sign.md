# mart-3: a token after `%`, or with a capital, was passed over

**Found by** a tester of the wallet (a model).

**How it showed.** `100%cashuB...` and `CashuB...` were not found, and beside another token they were left out in silence.

**Cause.** `%ca` was decoded as an escape, and the prefix had to be in small letters.

**Fix.** `%cashu` is no escape, and a prefix may begin with a capital.

**Cost.** By reading, a word such as "CashuBot" before 64 letters without punctuation now counts as a damaged token, as "cashuBot" did.

**Test.** `a_token_is_found_after_a_percent_sign_or_with_a_capital`.
