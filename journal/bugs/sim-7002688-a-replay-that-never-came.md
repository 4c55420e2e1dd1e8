# sim-7002688: a recovery counted on a replay that never came

- **Found by** the simulator, in the disaster `hot-backups`.
- **How it showed.** `recover` said that nothing was lost, began a generation, and waited for ever for a store of each range. So did each later run.
- **Cause.** The only complete stores were behind the start of every member's log. A sequencer that had been removed still answered with a longer one, so the plan took them to be about to catch up,
  and let the log go on. It waits for a replay only of the stores that it would make sources, and those were fuller ones with damage.
- **Fix.** It also waits for each store that must replay to get within the chosen log's reach. If they stand still for 10 s, it goes on from the stores and states the loss. That covers any reason for a replay not to come.
  At first that was all, and seed 501 of `older-than-nodes` then had a dry run say that nothing was lost, and the real one state a loss. So a removed sequencer's log is no longer counted on at all.
- **Cost.** Those 10 s.
- **Test.** `a_log_goes_on_only_once_the_complete_stores_are_within_its_reach`.
