# pupil-3: three faults of `encrypt`

**Found by** a model that tested encryption at rest. None loses money.

## Fixed: a plain log stayed beside an encrypted shop

**Symptom.** An encrypted backup was copied over the plain folder of a killed server. `tallow merchant encrypt` reported success, while `wallet.log.0` showed the seed until the next `serve`.

**Cause.** The command skipped a partition whose database was already encrypted.

**Fix.** It opens and closes every partition. Opening applies a log that belongs to the database, and closing deletes the log's files.

**Tests.** `a_killed_servers_folder_is_encrypted_though_an_earlier_attempt_got_halfway` failed before. The other test of shops in its file checks that an encrypted log's sales are kept.

## Open

| Symptom | Cause |
|---|---|
| After root has run `encrypt`, the folder's owner gets "Permission denied". | The encrypted database is a new file, which belongs to whoever made it. |
| `tallow wallet encrypt` refuses a folder with any `.json` file, such as `evidence.json`. It calls that a file of a release before 0.5.0, and says to delete it. | `remains`, in `crates/clients/wallet/src/import/mod.rs`, goes by the extension alone. |

**No test yet.**
