# winch-1: a damaged archive counted as complete, so spent coins cleared again

**Found by** a tester of the operator's tools (a model).

**How it showed.** Spend 100 coins, and copy a store's folder. Lose every disk, and damage the object of the archive that has those spends. Run
`recover --accept-loss 1000 --skip-damaged-objects --store-backup FOLDER`. The folder was not read, and all 100 coins cleared again. A store
that came back with them was refilled, and a later `--store-backup` got "nothing to recover". If only the stores were lost, no loss was recorded at all. Every later audit failed.

**Cause.** The archive said which slots it held from its listings alone. Passing over an object changed nothing in that, so the plan took every other copy for redundant.

**Fix.** Once the archive has passed over damage for some slots, it calls them damaged, as a store does. The plan is made anew at each step, so it then
reads every other copy, and records the loss. A copy that turns up later is known to lie beyond that loss.

Calling the whole archive incomplete whenever the flag is given would be simpler. But the flag also opens an abandoned archive that is sound. Verifying it first
would read every object through the operator's computer.

**Cost.** Such a loss is unknown, and a recount follows. A bank that 0.5.0 restored in this way still has no record of the loss.

**Test.** `a_backup_makes_up_for_the_objects_that_a_restore_passes_over`.
