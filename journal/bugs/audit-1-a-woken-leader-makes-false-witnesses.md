# audit-1: a leader that woke from a suspension made witnesses of nodes on empty disks

- **Found by** a tester of recovery (a model), on real processes. It is open.
- **How it showed.** The leader's zone was suspended, and took no packets. The others cleared 20 spends, lost their disks, and started on empty ones as the first zone woke. Plain `recover` said "Nothing is lost", and all 20 coins cleared again, in 5 runs of 5. With a follower's zone suspended, or if the paused machine's kernel still took packets, the loss was stated.
- **Cause.** The woken leader answers polls with `leads` until it steps down, since `answer_view_queries` asks no majority. A store or signer that has just started takes that for `has_heard_leader`. `is_witnessed` and `is_watched` then count it as having run throughout, and `Doubt::Unseen` is dropped. `has_kept_up` compares with the stale zone's own time.
- **Made by** no fix: 0.3.0 (b30c74f) gives the same wrong answer. It is what b9e7a6c2, the fix of fork-known-5, leaves.
- **Left to try.** Count a process as a witness only once it has seen an entry committed that was written after its own start, or has had a barrier answered. A leader without a majority can give neither. Stores and signers both need it.
- **Test.** `a_store_that_has_heard_only_a_leader_without_a_majority_is_no_witness` shows the store's false claim, against a stand-in for the leader. It covers neither the signers nor `recover`'s verdict, and would not notice a fix that is made only in the sequencer.
