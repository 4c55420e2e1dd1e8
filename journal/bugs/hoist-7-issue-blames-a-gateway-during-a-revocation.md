# hoist-7: `issue` blamed an honest gateway during a revocation

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Run `issue` in a loop beside `revoke`. At each revocation a run exited with 4, and said that a gateway gave a mark that the bank had not signed. Its repeat gave 0, and the audit passed.
- **Cause.** The bank signs with its new key before `treasury/` has it. Until then a true mark looks like a forged one, so 4 is right.
- **Fix.** The error names that cause too.
- **Cost.** None.
- **Test.** `a_treasury_that_is_kept_apart_gets_the_key_of_a_revocation`.
