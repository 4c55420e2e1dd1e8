# desk-1: a recovery lost a seed, a freeze and a key that every running signer knew of

- **Found by** a tester of the operator's tools (a model), on real processes. Release 0.3.0 has it too.
- **How it showed.** Sequencers and stores went back to backups, and `recover` ran from a restored vault. It kept no change. Coins of the new seed got 12001 for good, a frozen
  coin cleared, and the replaced treasury key issued.
- **Cause.** The later view came only from logs, stores and `admin/seen.json`. A signer answered with its marks alone.
- **Fix.** A signer answers with its view too, unless that is the bank's first or is borrowed. It counts if the signer's marks are past the chosen history's last change, or in a later term.
- **Still so.** A signer keeps its view only in memory. If the signers have restarted too, and the folder is old, nothing in reach knows the change, and that seed's coins are dead.
  Believing a signer in a later term caused [glean-1](glean-1-a-signers-fork-brings-back-a-key.md).
- **Cost.** One view in each of a signer's answers to `recover`.
- **Test.** `a_freeze_a_seed_and_a_key_that_only_a_running_signer_knows_of_are_kept`.
