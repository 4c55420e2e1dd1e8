# salvage-4: a sequencer took any failed read of an old log file for lasting damage

- **Found by** a tester (a model), by reading. It was reproduced on the simulated disk only.
- **How it showed.** After one error such as EMFILE, the log counted as broken at that file until a restart. It raised an alarm, and a recovery would have gleaned nothing from before it.
- **Cause.** Every error became an empty scan.
- **Fix.** Only a missing file, or an error that means lost bytes, is remembered. After any other, readers are turned away as before, so that they try another log, and the file is read again within 2 s.
- **Cost.** A lasting error of that kind, such as a lack of rights, then held up followers: [salvage-5](salvage-5-an-unreadable-file-was-waited-for.md).
- **Test.** `a_read_that_fails_for_no_fault_of_the_file_is_not_remembered_as_damage`.
