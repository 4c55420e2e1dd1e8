# kb-4: a thief can forge the archive (partly open)

- **Found by** a reader (a model) of what the manual of 0.5.0 admits.
- **How it showed.** A thief of a signer could derive every key of the archive, whatever its `key_number`. A thief of a store or sequencer has the present key and the credentials, and can forge a restore.
- **Cause.** The keys came from two secrets that every signer holds. And whoever writes the archive must hold its key.
- **Fix.** `init` makes one more secret, which stays in the vault. It never changes, so every copy of the vault still opens the archive.
- **What is open.** A bank from before 0.6.0 has no such secret. To add one would leave its older copies of the vault unable to restore.
  The leader's thief can write whatever the leader can. To stop that, two sequencers would have to sign each object, and the bank does not otherwise survive a node that lies. That was not built.
- **Tests.** `the_secrets_of_a_signer_do_not_yield_the_archives_key`, and `a_thief_of_a_store_cannot_forge_the_archives_books`, which is expected to fail.
