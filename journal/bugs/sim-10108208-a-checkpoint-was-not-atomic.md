# sim-10108208: a store came back with records from beyond its position

- **Found by** the simulator: `tallow-sim 10108208 --disaster older-than-nodes`, at d7ca816a.
- **How it showed.** A store lost power just after a recovery had made it a source. It came back at position 42, and served a record of position 112.
  That record was committed, so no client got a wrong answer.
- **Cause.** `Engine::reinstate` put runs back in use and asked for a manifest at once. The manifest was written beside the note of the *previous* checkpoint.
- **Fix.** After runs come into use, no manifest is saved until the next checkpoint is flushed, and the engine asks for that checkpoint.
  With the power cut at 120 instants around that write, 33 restarts had the fault before, and none after.
- **Cost.** None on a payment's path. Only a recovery puts runs back in use.
- **Test.** `pooled_records_reach_the_disk_only_with_the_next_checkpoint`. The imports of [pooling](../pooling.md) have since replaced `reinstate`, under the same rule.
