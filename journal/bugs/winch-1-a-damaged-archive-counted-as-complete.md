# winch-1: a damaged archive counted as complete, so spent coins cleared again

**Found by** a tester of the operator's tools (a model). It is **open**.

**How it showed.** Spend 100 coins, and copy a store's folder. Lose every disk, and damage the object of the archive that has those spends. Run
`recover --accept-loss 1000 --skip-damaged-objects --store-backup FOLDER`. The folder was not read, and all 100 coins cleared again. A store
that came back with them was refilled, and a later `--store-backup` got "nothing to recover". If only the stores were lost, no loss was recorded at all. Every later audit failed.

**Cause.** The archive said which slots it held from its listings alone. Passing over an object changed nothing in that, so the plan took every other copy for redundant.
