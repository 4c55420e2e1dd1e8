# sim-9100002: a follower took an abandoned recovery's tail for committed

**Found by** the simulator, in `tallow-sim 9100002` at e622cbd6: a store held a record "which no history has committed". It was not shown on real processes.

**How it showed.** A first `recover` went on from a log with three uncommitted entries. One sequencer of the new generation was behind, so the new leader sent it those entries and the generation's first one, and then lost power.
A second `recover` had a store pool that follower's log through its last "committed" entry. Had that run been abandoned too, the store would have kept records of spends that the bank might later refuse.

**Cause.** The Raft library's commit index starts at a generation's first entry, since that entry names the voters. A sequencer that `recover` has written to knows better, and keeps its last real commit apart (bobbin-4).
But as leader it sent the library's index in its appends, and the follower believed it.

**Fix.** No message tells of more commits than `known_commit`. A follower that is sent the generation's first entry applies it in memory only, through the function that a restart already used. So it still learns who votes, and can stand for election.

**A wrong turn.** Fixing only the follower cannot work: if the tail comes in several appends, it does not yet know where the generation begins. Fixing only the leader leaves a follower with the longest log unable to stand.

**Test.** `a_follower_that_is_sent_an_abandoned_recovery_commits_no_claim_of_its_tail`.
