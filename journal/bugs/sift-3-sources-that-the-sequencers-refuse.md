# sift-3: `recover` chooses removed stores that every sequencer refuses

**Open.**

- **Found by** a tester of recovery's fixes (a model), on real processes.
- **How it shows.** As seal-2, but it is the sequencers that lose every file but `access`. The old stores run on their backups, become the sources, and never hear of the new generation. Each run ends with "no progress" and names no cause. Nothing is lost.
- **The way out.** Stop those stores, and give their folders by `--store-backup`. That stalled too until sift-4 was fixed.
- **Cause.** `Inventory::shunned` reads only whom the stores refuse. `LogHoldings` does not say whom a sequencer does.
- **The fix to try.** Tell the sequencer what its file `access` revokes, as the store is told, and add that to its answer. Then count a source as shunned if every sequencer that answers refuses it. That changes the sequencer, a message and the simulator, and there was no time to check it.
- **Test.** `a_removed_store_that_every_sequencer_refuses_is_no_source` is expected to fail.
