# dusk-1: a recovery's first leader kept the lead though it could not archive

- **Found by** a tester who restored a bank while two sequencers had bundles from before a move of the archive (a model).
- **How it showed.** Under `at_risk`, `recover` began four generations in two minutes, and none committed an entry. The third sequencer could have archived. The leader's alarm said only that the archive was behind.
- **Cause.** Under `at_risk`, a generation's first commit waits for the archive. Until that commit no follower serves, and only a follower that served offered to [take the lead](../leading-where-the-archive-works.md).
  The alarm that names a stale bundle waited for that commit too.
- **Fix.** Any sequencer that could be elected makes the offer, unless its log has forked. A leader names its stale bundle as soon as it would ship.
- **Test.** `the_first_leader_after_a_recovery_hands_over_too`.
