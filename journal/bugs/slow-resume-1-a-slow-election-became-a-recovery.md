# slow-resume-1: on slow disks `recover --disks-are-current` began a generation

- **Found by** `it_opens_after_a_power_cut`, which got "recovered" for "resumed" on a very busy machine. Syncs took seconds there.
- **Cause.** The command gave the election after its word 10 s, and looked again. The bank was then no longer held and had no leader yet, so it fenced that election.
  Nothing was lost. [tape-3](tape-3-recover-fenced-its-own-election.md) is the same mistake after a fence, and its fix still wastes the first election.
- **Fix.** After the word it goes on waiting while every sequencer answers and none names a stoppage, for up to 160 s. The test is unchanged.
- **Cost.** If such sequencers cannot reach each other, the command ends with an error after that time. A new generation would not have helped.
- **Test.** `a_slow_election_after_the_operators_word_begins_no_generation`.
