# attic-4: the bank left its archive for a copy, with no warning

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** With the bank stopped, plain `tallow bundles` took the `url` of a copy. The next leader moved there, and no command said that the old archive was not told. A restore from the old one let 10 of 10 coins clear again.
- **Cause.** Since the fix of cellar-1, the leader named a copy by itself, so `apply` found no change to warn of.
- **Fix.** That of [attic-1](attic-1-stale-bundle-after-upgrade.md). The change needs `--without archive`, which warns.
- **Cost.** With no leader, plain `bundles` still writes such bundles. Under `at_risk` payments then wait, and the sequencers' alarm names the flag.
- **Test.** `a_copy_that_no_recovery_has_read_is_taken_up_only_on_an_operators_word`. The script now stops at `apply`, which finds no leader. With the flag it gets the warning, and what is left is kb-11. The tests in `old_data/recovered.rs` unpack an archive at a new path, so their set-up now gives the flag.
