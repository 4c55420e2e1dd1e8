# pupil-3: three faults of `encrypt`

**Found by** a model that tested encryption at rest. None loses money.

## Fixed: a plain log stayed beside an encrypted shop

**Symptom.** An encrypted backup was copied over the plain folder of a killed server. `tallow merchant encrypt` reported success, while `wallet.log.0` showed the seed until the next `serve`.

**Cause.** The command skipped a partition whose database was already encrypted.

**Fix.** It opens and closes every partition. Opening applies a log that belongs to the database, and closing deletes the log's files.

**Tests.** `a_killed_servers_folder_is_encrypted_though_an_earlier_attempt_got_halfway` failed before. The other test of shops in its file checks that an encrypted log's sales are kept.

## Fixed: root locked the owner out, and a user's own files were to be deleted

| Symptom | Cause | Fix |
|---|---|---|
| After root had run `encrypt`, the folder's owner got "Permission denied". | The encrypted database is a new file, which belongs to whoever made it. | Root gives the new files to the folder's owner. |
| `tallow wallet encrypt` refused a folder with any `.json` file, such as `evidence.json`, and said to delete it. | It went by the extension alone. | It goes by the names that old releases used. |

**Test.** `encrypting_leaves_the_wallet_to_its_owner_and_ignores_files_that_no_release_wrote`.
