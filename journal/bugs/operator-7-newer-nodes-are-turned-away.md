# operator-7: restored sequencers turn away running nodes that joined after the backup

**Open.**

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it shows.** Three machines are restored to before a store and a signer were added. Those keep calling, are refused, and 20 coins clear again.
- **Cause.** A sequencer admits stores and signers only by its own log's list, so their marks never reach it.
- **Done so far.** A restored bank is now held, so it takes a wrong `--disks-are-current` too. `recover` [asks such nodes](../whom-a-recovery-hears.md) if any list names them, and passes their marks on. Sequencers still do not hear them by themselves.
- **The fix to try.** Admit a store or signer whose id is above all that are listed, and deliver only its `ViewQuery`. The sequencer must also ignore ids
  up to `Registry::last_taken` that are not enrolled, since release 0.1.0 revoked nobody. It was not tried, for lack of time to test what it does to
  `apply`. A short race would remain, because the roll call cannot wait for a node that it does not know.
- **Test.** `restored_sequencers_hear_the_running_nodes_that_their_logs_do_not_list`, expected to fail. It once saw no payment clear in its 30 s on a busy machine.
  It gave the answer only once, perhaps before every store was up; that was not confirmed. It now repeats the answer, and the case.
