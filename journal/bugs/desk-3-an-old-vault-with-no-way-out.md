# desk-3: `rotate certificates --at-once` refused a vault that lacked a removal

- **Found by** a tester of the operator's tools (a model), on real processes. The fix of tools-9 caused it.
- **How it showed.** A restored vault lacked an authority's key, and listed a signer that had been removed. `bundles` sent the operator to `--at-once`, which refused until a sequencer answered. None could.
- **Cause.** Only the log could take a member off the roster.
- **Fix.** `--at-once` drops a member that running nodes report as revoked and that `bank.toml` does not name. Metrics are not authenticated, so both are needed. An old `bank.toml` is still refused, and so is a vault that does not know a running node.
- **Cost.** None.
- **Test.** `at_once_mends_a_vault_that_lacks_an_authority_and_a_removal`.
