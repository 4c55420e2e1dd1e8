# crate-1: `recover` took nothing from the log of a sequencer that had since been replaced

- **Found by** a tester of recovery (a model), on real processes.
- **How it showed.** Whole machines were replaced, every disk was lost, and the old machines ran from their backups. `recover` went on from an old sequencer's books, but 20 spends that only the old logs held cleared again.
- **Cause.** Only a store could give records once it was removed. The first fix still left out a sequencer whose removal some node remembered.
- **Fix.** `--store-backup` takes a sequencer's folder. A revoked machine still gives nothing unasked, since it may be stolen, but `recover` names it.
- **Cost.** None in ordinary use.
- **Tests.** `the_spends_that_only_a_removed_sequencer_holds_are_kept_though_its_removal_is_remembered`, `a_spend_that_only_a_sequencers_folder_holds_is_kept`.
