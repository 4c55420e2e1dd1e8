# sim-1625: a switch of program undid two recoveries

- **Found by** the simulator, with seed 1625 at 40842dff. No data was at risk.
- **How it showed.** "Stuck: after 60s, 25 new spends have cleared". A zone was lost and a second sequencer rebooted just after an upgrade's `Switch` was appended.
  `tallow recover` then needed three generations and 45 s.
- **Cause.** A sequencer that enters a generation applies the tail before its first entry in memory. It found the `Switch` there, and told its driver at once.
  The first sequencer restarted before it had synced the generation, so the command waited 10 s and began another. The second restarted before it knew of a commit in that one.
  Nothing then vouched for the bank, so it was held, and the command waited 20 s more.
- **Fix.** A sequencer passes a switch on only once its generation has a commit, and its marker records that it vouches for the bank (`Group::may_switch`).
  A peer that already speaks a newer wire version still tells it of the switch in the handshake.
- **Left as it is.** A store can hear of such a switch from a sequencer's view and restart early, which costs the recovery only the time that the store takes to open.
  A crash in the same window still costs another generation.
- **Test.** `a_switch_in_the_tail_waits_until_the_recovery_would_survive_it` restarts each sequencer as soon as it asks.
