# sim-10110901: `recover` made a revoked sequencer a voter again

- **Found by** the simulator: `tallow-sim 10110901 --disaster short-range`, at d7ca816a.
- **How it showed.** A sequencer had just been removed when the other logs were lost and the stores went back. Only the nodes' `access` files remembered the removal.
  `recover` took that sequencer's books without naming it, and gave it a vote.
- **Cause.** Only views and the roster counted as evidence of a removal.
- **Fix.** A sequencer that any store refuses counts as removed. It is named as missed, and gives its spends through its folder, as in [crate-1](crate-1-a-replaced-sequencers-log-gave-nothing.md).
- **Cost.** None on a payment's path.
- **Test.** `a_sequencer_whose_removal_only_an_access_file_remembers_is_named_and_gets_no_vote`.
