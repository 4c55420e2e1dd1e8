# fork-11: `recover` kept the short fork, and said that no node held the long one

- **Found by** a tester of forks (a model), on real processes.
- **How it showed.** One zone held 35 payments and two held 500 others. It kept the 35, and said that the rest were on no node.
- **Cause.** A mark counted once for each node that named it, and sequencers repeat the marks that they *lack*. Any mark that the winner
  lacked was reported as held by nobody.
- **Fix.** It keeps [the fork in which most was spent](../whom-a-recovery-hears.md). Each mark that this lacks is looked for in every other
  copy, and those that hold it are named as another history. Its payout and deposit numbers are not used again.
- **Cost.** One store's fork can now win against three zones', if more was spent in it. A test that had the longer fork lose now gives that
  fork no more spends than the other.
- **Test.** `of_two_forks_the_one_with_more_spends_is_kept_and_both_are_named`.
