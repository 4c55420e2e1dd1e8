# mender-1: with a zone and one more sequencer lost, the bank needs all three that are left

**Found by** a model that tested a bank of real processes. Nothing was lost. It is open.

**How it showed.** Each zone had two sequencers. One zone was killed, and the leader went to [five voters](../spare-sequencers.md#five-voters). Then one of the former spares died, and 5 s later the other was paused.
Payments stopped until one was back. The original voters of the two live zones were never touched, so a bank without spares would have carried on.
That happened in four tries of four, also after the first minute, with four voters. `status` still counted a sequencer as one to spare when its death would stop the bank.

**Cause.** Three of five voters are a bare majority, and the leader moves no vote until the silent ones have been away for a minute. So for that minute the bank depends on three given machines, where a bank without spares depends on two.
The fix of [relay-2](relay-2-a-leaders-bad-link-costs-a-zone-its-vote.md) brought the five voters. Four had the same wait.

**A likely fix.** When a zone that is up has only one working sequencer, `choose` could return to one voter in each zone, with the silent zone's among them. That change of voters has not been run in the model of rollbacks.

**Test.** `five_voters_go_back_to_three_when_a_second_is_lost` is expected to fail.
