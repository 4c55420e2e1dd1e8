# kb-4: a thief can forge the archive (partly a limit)

- **Found by** a reader (a model) of what the manual of 0.5.0 admits.
- **How it showed.** A thief of a signer could derive every key of the archive, whatever its `key_number`. A thief of a store or sequencer has the present key and the credentials, and can forge a restore.
- **Cause.** The keys came from two secrets that every signer holds. And whoever writes the archive must hold its key.
- **Fix.** `init` makes one more secret, which stays in the vault. It never changes, so every copy of the vault still opens the archive.
- **Older banks.** One from before 0.6.0 gets that secret when `apply` or `bundles` begins a key that it has not had: a higher `key_number`, or its first archive. Lower numbers keep their keys, and a move with the same number changes nothing.
  Earlier copies of the vault cannot open the new archive, so the command says to back it up. Another operator's older vault is refused, as any folder is that would undo a change.
- **Why a node's thief can still forge a restore.** It breaks the first assumption in [the promises](../../docs/promises.md#under-all-of-them): no sequencer or store lies, and the keys are secret. And no check at the restore can replace that assumption.
  1. In one run the leader commits a spend with a follower, and archives it. In another, its thief writes the same bytes with the same secrets, and no such spend was made. Every disk is then lost.
  2. The restore reads the same bucket and the same vault in both. It must keep the spend in the first, and should drop it in the second.
  3. A store writes bases alone, so the same holds for it. A key that only sequencers hold would stop its thief from forging the books, as in the test, but not from leaving spent coins out of a base, which makes as much money.

  Only a second writer's signature on each object would tell the runs apart. A bank in which one node may lie needs that for every read and commit too, and this one does not promise it.
- **What to do.** After a theft, replace the access key, raise `key_number`, run `tallow apply`, and delete the old archive once the new one is complete.
- **Tests.** `the_secrets_of_a_signer_do_not_yield_the_archives_key`, `an_old_bank_gets_the_vaults_secret_with_its_first_archive_or_its_next_key`, and `a_thief_of_a_store_cannot_forge_the_archives_books`, which is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Sign the log's objects with a key that only sequencers hold.** That would pass the marked test. But a store's thief still writes a base without some spent coins, and a sequencer's thief the log.
- **Have the restore check each base against the signed books.** The totals would show a missing record, but not one whose key was changed.

**Verdict:** it stands. The case breaks an assumption that the promises state, and each remedy leaves a thief of one node a way to make money.
