# operator-8: `recover` gave up spends that a running store held

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** Three machines were restored to before a store was added. That store kept running. `recover` never asked it, and said
  that no node held the later spends.
- **Cause.** The restored sequencers elected a leader, and a leader's list of members replaced the operator's.
- **Fix.** It [asks every node that any list names](../whom-a-recovery-hears.md). That alone was not enough: the restored bank had committed
  idle entries, so it was a fork with three zones against one store. The fork in which most was spent is now kept. And sequencers now take
  every mark that `recover` passes on, so such a bank is not called healthy.
- **Cost.** The verdict there is "unknown" and not "nothing is lost", since no outline can show that the idle fork had no spend.
- **Tests.** `a_store_that_the_leader_does_not_list_is_heard_and_its_spends_are_kept`, and on real processes
  `a_recovery_keeps_the_spends_on_a_store_that_only_the_plan_names`.
- **In the simulator.** A restored bank is now held, so it elects no leader whose list could replace the operator's. The mutant `AskUnlistedStores` therefore asks only the stores that some restored log lists.
  The judge now fails a recovery that starts short of a store in reach which it never asked, and four of the first five seeds of `older-than-nodes` do.
