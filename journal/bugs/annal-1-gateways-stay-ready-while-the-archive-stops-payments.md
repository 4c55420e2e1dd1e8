# annal-1, helm-7: gateways stayed ready while the archive stopped every payment

**Found by** two testers, both models, on real processes.

**How it showed.** With `at_risk` used up and the bucket away, no payment cleared for 40 s, and `/ready` gave 200 in 117 looks of 117. No critical alert had its condition. Only `status` was right.

**Cause.** Three places each judged whether a payment could clear. A signer asked only whether it heard a leader, and the alerts took the signers' word. `status` watched the commit position by itself.

**Fix.** The leader decides, in `sequencer/src/stall.rs`, and the others repeat its word: signers and gateways from `ViewReply`, `status` from `Status`, and the alerts from `tallow_sequencer_stalled`.
Commits have stopped if entries have waited 5 s, or if they wait for an archive that the shipper already calls stuck, which takes 1 s of failed calls. `status` keeps its own 5 s only as the bound of its wait.

- The same rule names a leader that commits nothing for another reason, as in [blink-3](blink-3-slow-commits-are-misreported.md). That cause has not been shown on real processes.
- A leader that is elected during the outage commits nothing, so it does not count as leading, and its signers name no cause. The alert therefore reads the sequencer's own gauge, and TallowNoLeader yields to it.
- One failed call does not count, since a load balancer would then drop every gateway for a hiccup.
- TallowPaymentsSlow allows 1 s at `at_risk = 0`. A healthy bank's 99th percentile was [up to 485 ms](../at-risk.md#cost) there, and the histogram's next bounds are 500 ms and 1 s.

**Cost.** A load balancer without a fallback now passes no retries during a bucket's outage, as with a frozen keyset. On Kubernetes the budgets of signers and gateways refuse evictions meanwhile.
Sequencers stay ready, so the pods that could mend the outage can be replaced.

**Tests.** `a_leader_says_when_the_archive_stops_its_commits_and_only_then`, `an_archive_that_stops_payments_shows_in_status_readiness_and_metrics`, and
`sequencers_can_be_replaced_one_by_one_while_the_archive_stops_commits`.
