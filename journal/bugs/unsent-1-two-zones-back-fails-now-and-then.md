# unsent-1: `two-zones-back` failed when the silent zone had led

The scenario was wrong, and the bank was right.

- **Found by** CI at 6da1c039, with chaos seed 3202994112.
- **How it showed.** The power failed, two zones came back, and an unknown loss was accepted. The third sequencer returned and stayed out: "it keeps spends that the bank may lack".
- **Cause.** It had led. Its log ended at 1906 and the others' at 1905, since a leader syncs an entry while it sends it. The scenario is older than [pooling](../pooling.md), and expected every such log to be dropped.
  `zone-and-reboot` had the same fault.

| Option | Verdict |
|---|---|
| Drop a claim that the other two logs lack. | The disks look the same if the claim was answered, and a follower's disk then lost its last sync. The recovery had asked for a loss because it could not rule that out. |
| Drop it if a later term has overwritten it. | Two old disks elect leaders too. |
| Have the sequencer submit the claim again. | It cannot read the stores, and the leader remembers only recent writes. It would be a second judge of tails. |
| Keep the rule, and replace the scenario. | Chosen. |

- **The new scenario.** The zone must rejoin unaided, unless the nodes' logs show that it has entries past the point at which the others went on. Then only its sequencer may raise the alarm, a second `recover` must end that, and the record still allows no loss.
  A melt may then be on the doubtful list and not in the feed, but only if it had no answer when the first loss was accepted. `leader-back-last` forces the case.
- **Cost.** An operator who recovers without the leader's zone often has to recover again when it returns, and the other replicas then refill. The manual now says to wait for the zone if possible.
- **Tests.** `a_claim_that_a_leader_never_sent_keeps_it_out_only_if_the_recovery_had_no_proof`, `the_doubtful_list_stands_in_for_the_feed_only_for_a_melt_that_was_unanswered_at_a_loss`.
