# spec-24: a closing semicolon becomes part of the secret

**Found by** a tester (a model).

**How it showed.** `export AWS_SECRET_ACCESS_KEY="secret";` was read as `secret";`.

**Cause.** Quotes were trimmed from each end alone.

**Fix.** They come off in pairs, and a stray quote or semicolon is refused.

**Cost.** A secret can hold no quote.

**Test.** `a_secret_is_read_as_a_shell_would_or_refused`.
