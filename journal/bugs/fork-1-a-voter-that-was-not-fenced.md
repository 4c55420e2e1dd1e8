# fork-1: two generations cleared payments at once

- **Found by** a tester of forks (a model), on real processes.
- **How it showed.** A new sequencer was listed and had no vote yet. A partition put it with zone a. `recover` counted those two as a majority
  and began a generation, while the other two voters went on in the old one. All 20 coins were signed on both sides.
- **Cause.** The only check counted the *new* voters that answered. Nothing looked at the old ones.
- **Fix.** A plan exists only if the silent sequencers are all in one zone, or voters with proof are in every quorum. The plan is made again
  after the fence, from fenced answers. [The reasons](../whom-a-recovery-hears.md) say why it counts zones and not voters.
- **Cost.** With a zone down, no proof, and a replacement in another zone that was never started, one more sequencer must be started. An empty
  disk will do.
- **Test.** `a_sequencer_without_a_vote_does_not_stand_in_for_a_voter_that_is_not_fenced`.
