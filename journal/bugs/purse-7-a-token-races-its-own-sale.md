# purse-7: a token is refused for its own sale's spend

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** `receive --invoice` lost its reply. The same token alone then got 3.

**Cause.** The fix of wallet-11 found only deals that had cleared.

**Fix.** It finds an open one too. If that ends in a refusal, the token gets a deal of its own.

**Cost.** None.

**Test.** `a_token_whose_swap_for_an_invoice_is_in_doubt_gets_no_rival`.
