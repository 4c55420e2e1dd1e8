# rescue-2: `recover` said to start nodes that had never been added

- **Found by** a tester of the new recovery (a model), on real processes. The fix of operator-17 caused it.
- **How it showed.** `bank.toml` had been edited to replace two machines, and `apply` had not run. `recover` refused until they answered, though they had no bundles.
- **Cause.** It cannot tell such a node from one that a newer `admin/` has added, and did not say where the name came from.
- **Fix.** Such a node does not count if all voters but one have current logs, and nobody knows of a commit that is lost: they would have seen it join.
  At first, stores that kept running were enough, but [they prove nothing](../what-proves-nothing-lost.md). Otherwise it names the nodes that only `bank.toml` knows, and says to undo any change that was never applied.
- **With an archive** such a node never counts. `apply` ends only once its change is archived, and `recover` closes the archive, which stops any bank that writes there.
  What is left is an `apply` that never ended because the bucket was out of reach. That bank clears payments until it reaches the bucket, like any region that a restore has cut off.
- **Without an archive it is a limit, and no safe fix exists.** The tester's script loses the logs, so it gets the refusal. Take a second bank in which that edit *was* applied from another folder,
  while the third zone was cut off. Its new sequencers are clearing payments out of this command's reach, and the two old machines have been started from backups. Every node and file
  in reach then says exactly the same. To go on there would start a second history, so only the operator can tell the two apart, and undoing the edit is how to say so.
- **Cost.** None.
- **Tests.** `nodes_that_were_only_planned_do_not_count_if_current_logs_would_have_seen_them_join`, `a_refusal_says_which_nodes_only_the_plan_names`.
  `nodes_that_were_only_planned_do_not_count_once_two_logs_are_lost` and `with_an_archive_no_recovery_waits_for_sequencers_that_were_only_planned` have both cases.
- **The way out, tried on real processes.** With the edit of `bank.toml` undone, `recover` says "Nothing is lost" and payments clear. Taking the new machines
  out is not enough if they replaced others: the plan is then refused for having too few sequencers, until the old ones are put back.
