# spec-20: `pay` could not post to a payee under a private authority

**Found by** a tester of stock wallets and standards (a model).

**Cause.** Only the built-in roots were trusted for a payee.

**Fix.** `SSL_CERT_FILE` replaces them, as it does for other programs. We did not use `--ca`, since the bank's own authority could then pose as any payee.

**Test.** `a_payees_authority_is_the_machines_and_not_the_banks`.
