# crate-2: a zone that had missed a recovery stopped the bank when it came back

- **Found by** a tester of recovery (a model), on real processes.
- **How it showed.** Two zones were recovered from backups while the third was down. When that started, both running sequencers stood aside, and the bank was held with nobody to vouch for it.
- **Cause.** The restored sequencers counted their incarnations from old disks. The third zone remembered higher ones for them, from reboots in the history that was given up.
- **Fix.** If a silent node may know more, the fence raises every sequencer's incarnation by 4,096 starts, and not only the silent ones' by one. The voters take new ones before the generation begins.
- **Turned down.** Ignoring the incarnations of an overruled generation. That zone's stores and signers would still shut the voters out.
- **Cost.** Such a recovery waits for the voters to take their seats again. A lost history with more starts than that still ends in a hold, and loses nothing.
- **Test.** `the_fence_passes_the_reboots_that_only_a_silent_zone_remembers`. The tester's script passes.
