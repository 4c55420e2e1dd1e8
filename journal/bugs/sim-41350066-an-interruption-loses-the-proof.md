# sim-41350066: an interrupted recovery loses its proof that nothing is lost

Open. It loses no spend.

- **Found by** seed 41350066, without flags, at 6da1c039. It was the only such seed of about 3,200 plain ones.
- **How it shows.** No machine has rebooted. `recover` is interrupted, and the next run calls the loss unknown. Accepting 0 holds mints and makes the feeds' numbers jump.
- **Cause.** The order reached the two sequencers with shorter logs, and not the one whose log was to go on. So no copy has the generation's first entry, which says whether a loss was accepted.
  Entering makes any disk count as current, so those two no longer prove anything.
- **To try.** Send the order to the others only once the sequencer whose log goes on has saved that entry. That would end the case of [sim-41000080](sim-41000080-sound-logs-were-called-lost.md) too.
  It changes every recovery that goes on from a log, so it needs a long search of seeds. The test would then have to check the order of the orders.
- **Test.** `a_recovery_that_reached_only_the_two_shorter_logs_loses_no_proof`.
