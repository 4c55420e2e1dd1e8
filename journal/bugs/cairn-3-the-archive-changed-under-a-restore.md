# cairn-3: raising `key_number` during `--newest-first` lost every older keyset's spends

- **Found by** a tester (a model), who followed the manual's steps after a theft while the rest of a restore was being read.
- **How it showed.** The stores looked for the rest under the new key for ever. The old key was retired, and the alarm's remedy freed 20 of 20 spent coins.
- **Cause.** Nothing checked that the restore had ended. The manual only said not to move the archive.
- **Fix.** `apply` and `bundles` refuse another `url`, `endpoint` or `key_number` until then. The access key can still be replaced, and an archive that is gone can still be given up with `--without archive`.
- **Test.** `the_newest_keysets_clear_while_an_older_one_gets_a_503_also_across_restarts` now raises the key.
