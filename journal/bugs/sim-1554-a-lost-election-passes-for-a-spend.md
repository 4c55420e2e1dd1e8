# sim-1554: a lost election passes for a spend

**Found by** CI, in `tallow-sim 1554` at 40842dff. The rule at fault is older: it came with [relic-3](relic-3-the-bank-clears-beside-spends-that-it-lacks.md).

**How it showed.** `Stuck`. A cloned sequencer forked the log at position 38, and the operator accepted a loss while sequencer-1 was down.
When that returned, the leader stopped payments: "a member has spends that the bank lacks". The only commit that the bank lacked was
entry 38, with which a leader had begun its term. So the simulator's operator saw no reason to run `recover`, and rightly.

**Cause.** A sequencer names its last committed claim by searching the entries in memory, and takes any older entry for a claim. After
a restart, memory begins at the last checkpoint. Sequencer-1 therefore named entry 38.

**Fix.** The log's outline shows which entries begin a term, and those hold no claim. `State::written_beside` steps back over them if
the other history has the entry before. It decides both what the leader is told and whether the log must be kept. A generation's
first entry is never stepped over. In every other case the same mark is sent as before.

**Still open.** If the checkpoint falls on another entry that the bank lacks, such as one of time, the bank still stops needlessly.
Nothing is lost, and `tallow recover` ends the stop. Neither remedy was tried:

| Remedy | Cost |
|---|---|
| Read the older segments before telling the leader | A true stop would wait for the disk, while coins can clear twice |
| Save the last claim's mark in each checkpoint | A change of the log's format. This is the better one. |

**Tests.** `rivals::an_election_that_the_bank_lacks_stops_it_only_if_a_claim_came_first`, which fails without the fix.
`rivals::entries_of_time_that_the_bank_lacks_do_not_stop_it` is expected to fail.
