# audit-1: a leader that woke from a suspension made witnesses of nodes on empty disks

- **Found by** a tester of recovery (a model), on real processes.
- **How it showed.** The leader's zone was suspended, and took no packets. The others cleared 20 spends, lost their disks, and started on empty ones as the first zone woke. Plain `recover` said "Nothing is lost", and all 20 coins cleared again, in 5 runs of 5. With a follower's zone suspended, or if the paused machine's kernel still took packets, the loss was stated.
- **Cause.** The woken leader answers polls with `leads` until it steps down, since `answer_view_queries` asks no majority. A store or signer that has just started takes that for `has_heard_leader`. `is_witnessed` and `is_watched` then count it as having run throughout, and `Doubt::Unseen` is dropped. `has_kept_up` compares with the stale zone's own time.
- **Made by** no fix: 0.3.0 (b30c74f) gives the same wrong answer. It is what b9e7a6c2, the fix of fork-known-5, leaves.
- **Fix.** [Only logs prove](../what-proves-nothing-lost.md) that nothing is lost, and no store is a witness. Counting one only after it had seen a new commit would have left witness-1.
- **Cost.** Any loss of two logs needs `--accept-loss`, which may be 0.
- **Test.** `only_two_current_logs_show_that_nothing_is_lost`. The marked test asked a store for a claim that it no longer makes, and is gone.
