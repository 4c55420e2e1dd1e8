# reel-2: `recover` ignored the vault's keysets unless `bundles` had run

- **Found by** a tester of the whole bank (a model), on real processes.
- **How it showed.** The newest vault was unpacked beside an `admin/` from before a `rotate seed`, and the nodes ran on older backups. After `recover`, every coin of the new seed got a final 12001.
- **Cause.** Only the writing of bundles read `vault/seen.json`.
- **Fix.** `recover` reads it too, and takes its mark, view and former members if its mark is the further. It does not copy the file, since a dry run changes nothing and the folder may be read-only.
- **Cost.** A vault that cannot be read gets a warning, as the treasury's folder does. It may be another user's, and the bank must be recoverable without it.
- **Test.** `the_keysets_that_only_the_vault_remembers_are_kept`.
