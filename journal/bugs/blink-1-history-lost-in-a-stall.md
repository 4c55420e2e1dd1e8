# blink-1: beside slow disks, `status` said that history was lost

- **Found by** an outside test, once, on real processes near d0bce9f9, while syncs took about 6 s.
- **How it showed.** A follower restarted, and `tallow status` gave "history lost (start any node that is down, or run `tallow recover`)". Nothing was lost.
- **To repeat it,** kill a follower, commit an entry, delay `fdatasync` by 6 s on the *other* nodes, and start it. Five looks in a row said so. A slow follower alone does not show it.
- **Cause.** The follower hears of the commit from stores and signers. Its peers report their logs only once they have synced its new incarnation, so until then no log
  that it knows of holds the entry. `status` repeated any one sequencer's verdict, though it had the others' answers before it. [blink-2](blink-2-no-leader-while-commits-lag.md) raised that from an alarm to advice.
- **Fix.** If another sequencer of that generation has no stoppage, and its log reaches the position, `status` says that the follower waits to hear from it, and does not advise a recovery.
- **Why an alarm stays.** `status` compares positions, not hashes. A peer with another entry there stops once the two have talked, and the loss is then reported. Until then the exit code is still 1.
- **Tests.** `history_is_not_called_lost_while_a_working_sequencers_log_reaches_it`, and two beside it for true losses.
- **Left open.** The follower's own verdict is [blink-3](blink-3-slow-commits-are-misreported.md).
