# desk-5: the replacement of a dead, demoted sequencer could not be taken back

- **Found by** a tester of the operator's tools (a model), on real processes. Release 0.3.0 has it too.
- **How it showed.** A machine had been dead for a minute, and its replacement was never started. With the old one back in `bank.toml`, `apply` waited for it to get the vote, and applied nothing else.
- **Cause.** Taking back was a replacement the other way round, which unlists a node only once the other has the vote.
- **Fix.** If the node to go is the newer one and has no vote, it is unlisted at once.
- **Cost.** None.
- **Test.** `a_replacement_that_never_got_the_vote_is_taken_back_though_the_old_node_has_none`.
