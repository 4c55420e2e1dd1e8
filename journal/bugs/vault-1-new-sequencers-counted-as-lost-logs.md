# vault-1: new sequencers' empty disks counted as two lost logs

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** The power failed while two machines were being replaced. `recover --disks-are-current` called two logs lost, and demanded an unknown loss.
- **Cause.** The fix of fork-known-5 counted every empty log that answered, even of a sequencer that never had a vote.
- **Fix.** [The proof](../what-proves-nothing-lost.md) counts the voters whose logs are current, and no other sequencer.
- **Cost.** None.
- **Test.** `the_empty_logs_of_sequencers_that_never_had_a_vote_are_no_loss`.
