# attic-3: a vault that had lost one file changed the archive's key

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** With `vault/archive-secret.json` deleted, `apply` of an unchanged plan moved the archive to another key and exited with 0. No whole backup of the vault could then restore the bank.
- **Cause.** The fix of kb-4 took a vault without that file for one from before 0.6.0.
- **Fix.** The roster keeps the secret's fingerprint, and a vault that does not match it is refused.
- **Cost.** One more field in `roster.json`.
- **Test.** `a_vault_that_has_lost_the_archives_secret_is_refused`. The script passes too. `the_secrets_of_a_signer_do_not_yield_the_archives_key` now removes that field as well as the file.
