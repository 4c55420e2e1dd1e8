# fork-known-5: "Nothing is lost" when a signed spend is lost

- **Found by** the simulator, and shown on real processes by a tester of forks (a model).
- **How it showed.** Every process was killed just after a reply, and the two sequencers that held the spend lost their disks. `recover` found nothing lost.
- **Cause.** A signer replies up to 10 ms before it writes its mark, and 100 ms before it syncs it. `recover` took the marks on disk for complete, and the
  third sequencer's marker for proof of the rest, though the other two can commit without it. Two machines that die together under load are the same case.
- **Fix.** It is in the verdict. With two logs known to be lost and no proof, the loss is unknown unless stores in two zones have run since
  the bank had a leader. Old logs do not know that they are old, so if a store is ahead of every log, no sequencer vouches either.
- **Undone.** At first all signers together counted as a witness too, since their marks cover all that was signed. That caused roll-1.
- **Turned down.** Writing the mark before each reply puts a job on a payment's path, and still loses to a power cut. A record of a clean stop would spare
  some doubts, but must be cleared and synced before the next signature.
- **Cost.** If two logs are lost while the whole bank is stopped, even cleanly, it takes `--accept-loss 0`, and payout numbers jump.
- **What is left.** Stores in two zones may keep running and never be sent a commit that a signer, killed within 10 ms, had replied to.
- **Tests.** `a_spend_that_no_mark_on_disk_covers_yet_is_not_called_safe`, which no longer needs to hit the window, and
  `what_two_lost_logs_committed_last_is_known_only_to_nodes_that_kept_running`. The simulator's judge excuses these two doubts if it has harmed two logs.

**Later.** No store or signer is a witness any more. [Only logs prove](../what-proves-nothing-lost.md) that nothing is lost, and `only_two_current_logs_show_that_nothing_is_lost` replaces the unit tests of `recover` above.
