# salvage-1: a recovery loses a run that a damaged peer still holds

- **Found by** reading the code, while [operator-6](operator-6-one-missing-run-erased-all.md) was fixed.
- **How it shows.** Every store of a range lacks a run, not all the same one, and no log reaches back to its start. `recover` states a loss. Once that
  is accepted, the spends in the source's missing run are forgotten and their coins can be spent again, though a peer holds those records.
- **Cause.** Each slot has one source, and a store copies only from a peer that is complete. A run spans many slots, so no peer is.
- **The same mistake elsewhere.** The source also did without a complete old backup that had its missing run, without a damaged peer that had got further,
  and without the entries that a trimmed log still held. The recovery then replaced all three.
- **Fix.** Before the new generation begins, a source that may lack anything [gleans](../gleaning.md) all that other copies of the chosen history can read.
- **Cost.** Such a recovery takes as long as one copy of those slots from each peer, and a read of each log. It waits for a donor that the source cannot reach.
  The stated loss is still the old upper bound.
- **Tests.** `a_source_that_lacks_a_run_gets_it_from_a_peer_that_lacks_another` for the stores, and
  `no_generation_begins_until_a_damaged_source_has_what_its_peers_and_the_logs_have_left` for the command. The simulator's `hot-backups` has both together.
- **On real processes.** Of 90 spends, 30 were only on one peer and 30 only in a trimmed log. All 60 read `UNSPENT` after the recovery before the fix, and none after it.
  Without gleaning, the narrowed judge fails `hot-backups` at seeds 4 and 6.
