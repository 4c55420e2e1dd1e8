# sim-41350066: an interrupted recovery loses its proof that nothing is lost

It lost no spend. `159 --at-risk` showed it again at 39d40fbd.

- **Found by** seed 41350066, without flags, at 6da1c039. It was the only such seed of about 3,200 plain ones.
- **How it shows.** No machine has rebooted. `recover` is interrupted, and the next run calls the loss unknown. Accepting 0 holds mints and makes the feeds' numbers jump.
- **Cause.** The order reached the two sequencers with shorter logs, and not the one whose log was to go on. So no copy has the generation's first entry, which says whether a loss was accepted.
  Entering makes any disk count as current, so those two no longer prove anything.
- **Fix.** The others get the order only once the sequencer whose log goes on says that it has entered the generation.
- **Cost.** One more round of messages in such a recovery. That sequencer may answer before it has synced, so a crash in that moment should still show the bug. Only CI's seeds have run with the fix.
- **Test.** `the_shorter_logs_enter_a_generation_only_after_the_one_that_goes_on`, which was not run without the fix. It replaces a marked test that built the bad state directly. Seed 159 fails without the fix, and passes with it.
