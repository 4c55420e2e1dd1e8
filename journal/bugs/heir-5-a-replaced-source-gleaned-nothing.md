# heir-5: a replaced store that was a recovery's source took nothing from the logs

- **Found by** a tester of the fixes of vault-4 to 6 (a model), on real processes.
- **How it showed.** The stores' backups were older than the logs', and those stores had since been replaced. 32 spends that all three logs held cleared again under `--accept-loss 0`.
- **Cause.** No removed store was given a lot, as if every node refused it. These logs were too old to know of the removal.
- **Fix.** That of [heir-3](heir-3-damaged-backups-of-replaced-stores.md): it gleans unless a node that answers has seen its removal.
- **Cost.** None in ordinary use.
- **Test.** `the_heirs_of_replaced_stores_read_those_and_the_logs`.
