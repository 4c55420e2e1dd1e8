# mender-1: with a zone and one more sequencer lost, the bank needs all three that are left

**Found by** a model that tested a bank of real processes. Nothing was lost.

**How it showed.** Each zone had two sequencers. One zone was killed, and the leader went to [five voters](../spare-sequencers.md#five-voters). Then one of the former spares died, and 5 s later the other was paused.
Payments stopped until one was back. The original voters of the two live zones were never touched, so a bank without spares would have carried on.
That happened in four tries of four, also after the first minute, with four voters. `status` still counted a sequencer as one to spare when its death would stop the bank.

**Cause.** Three of five voters are a bare majority, and the leader moves no vote until the silent ones have been away for a minute. So for that minute the bank depends on three given machines, where a bank without spares depends on two.
The fix of [relay-2](relay-2-a-leaders-bad-link-costs-a-zone-its-vote.md) brought the five voters. Four had the same wait.

**Fix.** When one of the two zones that are up has only one working sequencer, the leader [goes back to one voter in each zone](../spare-sequencers.md#back-to-three) after the usual 2 s.
The silent zone keeps its vote for its minute. Of two voters in a zone, the leader stays, or else the older. `status` counts no spare sequencer while the loss of a voter would leave no majority to promote it.

**Tests.** `five_voters_go_back_to_three_when_a_second_is_lost`, `after_a_zone_both_spares_may_go_in_either_order`, and `a_spare_sequencer_counts_only_while_the_voters_could_lose_one_and_still_promote_it`.
