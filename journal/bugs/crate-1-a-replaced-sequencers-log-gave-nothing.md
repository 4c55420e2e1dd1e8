# crate-1: `recover` took nothing from the log of a sequencer that had since been replaced

- **Found by** a tester of recovery (a model), on real processes.
- **How it showed.** Whole machines were replaced, every disk was lost, and the old machines ran from their backups. `recover` went on from an old sequencer's books, but 20 spends that only the old logs held cleared again.
- **Cause.** The fix of [heir-5](heir-5-a-replaced-source-gleaned-nothing.md) let a removed node give a lot only if it was a store.
- **Fix.** Any removed node gives, unless one that answers has seen its removal. Before the loss is accepted, the report names each removed node from which it would take anything, so that a stolen one can be cut off.
- **First try.** It stood still for good if the source refused that sequencer, by a file `access` that was newer than its records. Three of 64 seeds of `older-than-nodes` showed that. A store now says whom it refuses.
- **Left.** A removed sequencer's log gives nothing if a running node remembers the removal. Only a store's folder can be given to the command.
  That part is **open**, and `the_spends_that_only_a_removed_sequencer_holds_are_kept_though_its_removal_is_remembered` is expected to fail.
  Letting any log that answers give a lot was tried, and makes that test pass. It was not kept: a machine that was removed as stolen could then mark coins as spent, and a source that remembers the removal refuses it anyway.
  The fix to try is to take a sequencer's folder as `--store-backup` takes a store's. That test must then give the folder, since a revoked machine may add nothing unasked.
- **Cost.** None in ordinary use.
- **Test.** `the_log_of_a_replaced_sequencer_is_gleaned_unless_a_node_remembers_its_removal`. The tester's script passes.
