# sim-41000080: after an interrupted recovery, sound logs were called lost

- **Found by** seed 41000080 with `--market`, at 6da1c039.
- **How it showed.** No disk was harmed, but `recover` said "two logs are lost or old".
- **Cause.** Two sequencers that were behind had entered a generation, and waited for its first entry from the third, which never saved it. Then both rebooted.
  Entering clears what a log knew of its own damage, so those two prove nothing about the generation before.
- **Fix.** It gives that reason. The verdict stays "unknown, and there may be none", since nothing on the disks rules a loss out.
- **Cost.** The operator must give `--accept-loss 0` though nothing is lost: see [sim-41350066](sim-41350066-an-interruption-loses-the-proof.md).
- **Test.** `logs_that_an_interrupted_recovery_left_without_its_first_entry_are_not_called_lost`.
