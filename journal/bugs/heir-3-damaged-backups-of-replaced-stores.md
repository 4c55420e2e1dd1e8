# heir-3: backups of replaced stores that each lacked a run were dropped whole

- **Found by** a tester of the fixes of vault-4 to 6 (a model), on real processes.
- **How it showed.** An empty new store became the source, and all 32 old coins cleared again under `--accept-loss 0`. Each record was on two running stores.
- **Cause.** Only a removed store's complete slots counted, and it could neither give nor take a lot.
- **Fix.** Its damaged slots count too, and it gleans and is gleaned from, unless a node that answers has seen its removal.
- **Cost.** None in ordinary use.
- **Test.** `replaced_stores_whose_backups_are_damaged_pool_what_they_have`.
