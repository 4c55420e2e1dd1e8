# shelf-2: one customer's largest swaps deposed a healthy leader

**Found by** a tester (a model), with links of 100 Mbit/s between the sequencers.

**How it showed.** Swaps of 1,000 coins with witnesses of 2 KB brought up to five elections in 20 s, and held other payments for 1.9 s.

**Cause.** A claim is never split, so each was an entry of 2 MB. It took 170 ms to arrive, heartbeats waited behind it, and the
time-out starts at 90 ms.

**Fix.** While an append of over 384 KiB is unacknowledged, the leader adds a heartbeat to its answer to that follower's ping. That
goes over the connection that the follower dialled, which carries no appends. It names no commit and no round, so it promises
nothing and confirms no read. It is sent only within 1 s of a sign that the leader's own connection delivers. Otherwise a leader
that can answer and cannot append would lead for ever.

**A second cause.** After that fix the tester's load brought one election in 2 runs of 9, on an overloaded machine and in a debug build. In one run a signer
briefly relayed through a follower. A relayed claim went over the follower's own connection, ahead of its pings and its answers to heartbeats. In a
test, two followers that relayed at once deposed the leader. A claim now goes over the connection that the leader dialled, in the direction that is otherwise idle.
We have not shown that those two elections had this cause.

On a quiet machine of 32 cores, no run of the tester's script had an election or a relay, with or without the second fix. The other customer's longest wait was 1.34, 0.99 and 0.99 s
without it, and 1.21, 0.99 and 1.15 with it. **That wait is still open.** The log is one line, and eight such entries take 1.3 s on that link. No limit on the bytes of large spends in flight was tried.

**Not taken.** To count the bytes of an unfinished message as a sign of life would quiet the follower. But the leader would still hear
no replies, and would report itself deaf.

**Cost.** If only the connections that the leader dialled fail, during such an append, the failover takes up to 1 s longer. Below
about 20 Mbit/s the largest entry still outlasts that second. A follower can relay only while the leader can dial it.

**Tests.** `long_entries_on_narrow_links_depose_no_leader` and `long_claims_that_both_followers_relay_depose_no_leader`. `a_leader_whose_long_entry_never_arrives_is_replaced` guards the limit.

**No test yet** for what is open: on links of 100 Mbit/s, one customer's largest swaps can hold other payments for 1.3 s.
