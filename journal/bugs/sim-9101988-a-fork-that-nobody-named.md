# sim-9101988: nobody named a fork of which each side was in a log

- **Found by** the simulator, with `--disaster cloned-process`, at 6a2b88d0.
- **How it showed.** A leader and its clone both committed a position, just after `recover --disks-are-current`. The bank rightly stopped, but no sequencer said why. So `status` gave no remedy,
  and the command took it for a slow election, for which it waits 160 s. No answer was wrong.
- **Cause.** A sequencer called a commit lost only if no log in reach held it. Here one did, though it could never be passed on.
- **Fix.** A sequencer without a leader, which has committed another entry in the place of one that it lacks, says whose log it has forked from. Only what it reports changes.
- **Cost.** None on a payment's path.
- **Test.** `a_fork_is_named_though_a_log_in_reach_holds_each_side`.
- **A wrong guess.** The trace had no run of `recover` after the fork, so the simulated operator was blamed first. Its earlier run had never ended.
