# late-archive-1: sequencers that started late hid the archive from a recovery

- **Found by** a test that failed on a busy machine.
- **How it showed.** The operator's folder is from before the bank had an archive, and every disk is restored. If no sequencer answered within 5 s, `recover --accept-loss` went on without the archive, and gave up the spends that only it had.
- **Cause.** The command asked the sequencers beforehand whether they have an archive, and took silence for no. The recovery itself then waited longer for them.
- **Fix.** The recovery refuses whenever a log that it reads names an archive that the folder lacks.
- **Not chosen.** A longer wait, which only moves the race. To refuse on silence, which would stop a recovery on new sequencers in a bank that has no archive.
- **Test.** `no_loss_is_accepted_from_a_folder_that_is_older_than_the_archive`, whose sequencers now answer late.
