# token-1: good tokens were called damaged

**Found by** a tester who tried other wallets' tokens on Tallow (a model). Every release up to 0.4.0 has it.

**How it showed.** A coin with `"dleq":{"e":…,"s":…}` and no `r`, which cashu-ts receives, got status 1 and "damaged or cut short".

**Cause.** Tokens were parsed into the types that we write, so any other shape of an optional field failed the whole token.

**Fix.** Both versions are read through one type, `Written`, which takes each optional field as any value. A proof, witness, memo or unit that cannot be used is dropped, since the bank judges a coin without them.
A witness may be an object, bytes may be hex or tagged, and an amount may be a string. Forms that are not supported are named: version 3 keysets, the oldest keyset ids, binary tokens and NUT-28's blinded keys.

**Cost.** None. A coin whose proof was dropped is checked by the bank alone, as one without a proof always was.

**Tests.** `an_optional_field_that_cannot_be_used_is_dropped`, `a_form_that_is_not_supported_is_named`.
