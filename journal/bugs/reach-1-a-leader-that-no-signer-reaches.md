# reach-1: a leader that no signer could reach kept the lead for ever

**Found by** a stress test of 0.4.0 on real processes (a model).

**How it showed.** With only the links between the signers and the leader cut, nothing cleared until the cut ended. At 064efb35, `--load parted-leader` shows it in seeds 5, 11, 21 and 31.

**Cause.** Only sequencers judge a leader, and they could hear it.

**Fix.** A signer whose polls go unanswered also sends them through the followers. If one of those is answered first, all that it says to the leader goes that way, until a straight poll
is answered again. The lead does not move, so no signer can unseat a leader. [The entry on elections at a distance](../elections-at-a-distance.md#a-leader-that-signers-cannot-reach) weighs the other design.

**Cost.** Two kinds of message. A relayed payment from the leader's own zone takes three round trips between zones, not one. An operator's command is not relayed.

**Test.** `payments_clear_while_the_leader_is_cut_off_from_one_role`, in `crates/checks/sim/tests/lead.rs`, which also requires that the term stays.
