# shelf-2: one customer's largest swaps deposed a healthy leader

**Found by** a tester (a model), with links of 100 Mbit/s between the sequencers.

**How it showed.** Swaps of 1,000 coins with witnesses of 2 KB brought up to five elections in 20 s, and held other payments for 1.9 s.

**Cause.** A claim is never split, so each was an entry of 2 MB. It took 170 ms to arrive, heartbeats waited behind it, and the
time-out starts at 90 ms.

**Fix.** While an append of over 384 KiB is unacknowledged, the leader adds a heartbeat to its answer to that follower's ping. That
goes over the connection that the follower dialled, which carries no appends. It names no commit and no round, so it promises
nothing and confirms no read. It is sent only within 1 s of a sign that the leader's own connection delivers. Otherwise a leader
that can answer and cannot append would lead for ever.

**Still open.** The tester's load brought one election in 2 runs of 9, against one or two in 3 of 3 before, and none in 2 runs of its
control. All ran on an overloaded machine, and the fix in a debug build. The cause is not known. In one clean run a signer briefly
relayed through a follower, and a long claim that went that way would hold up that follower's pings. That is a guess.

**Not taken.** To count the bytes of an unfinished message as a sign of life would quiet the follower. But the leader would still hear
no replies, and would report itself deaf.

**Cost.** If only the connections that the leader dialled fail, during such an append, the failover takes up to 1 s longer. Below
about 20 Mbit/s the largest entry still outlasts that second. Other payments still wait behind long entries in the log.

**Tests.** `long_entries_on_narrow_links_depose_no_leader`. `a_leader_whose_long_entry_never_arrives_is_replaced` guards the limit.
