# winch-5: one old disk stopped a bank that had been restored

**Found by** a tester of the operator's tools (a model).

**How it showed.** Reboot each sequencer three times, and copy a store's folder. Lose every disk, and restore from the archive. Then start that store on the copy. All three
sequencers gave up their seats, and the bank was held until an operator acted. A run of random faults met it first.

**Cause.** Sequencers on empty disks count their starts from nothing, so the old disk knew higher incarnations. A recovery made them leap only if some node was silent.

**Fix.** They leap whenever the loss is unknown and the voters cannot prove their disks current.

**Cost.** Such a recovery waits for each sequencer to take its new incarnation.

**Test.** `a_disk_from_before_a_restore_unseats_no_sequencer`.
