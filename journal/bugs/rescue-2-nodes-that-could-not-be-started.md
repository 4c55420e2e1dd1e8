# rescue-2: `recover` said to start nodes that had never been added

- **Found by** a tester of the new recovery (a model), on real processes. The fix of operator-17 caused it.
- **How it showed.** `bank.toml` had been edited to replace two machines, and `apply` had not run. `recover` refused until they answered, though they had no bundles.
- **Cause.** It cannot tell such a node from one that a newer `admin/` has added, and did not say where the name came from.
- **Fix.** Such a node does not count if stores in two zones have run since the bank had a leader, and nobody knows of a commit that is lost: they would
  have seen it join. The chaos scenario `recover-moving` needs that too, when it kills `apply` early. Otherwise it names the nodes that only `bank.toml` knows, and says to take out any that was never added.
- **Still so.** The tester's script restarts every store, so it still gets the refusal, now with that advice. Those nodes could be a quorum that is clearing payments.
- **Cost.** None.
- **Tests.** `nodes_that_were_only_planned_do_not_count_while_stores_that_would_have_seen_them_join_still_run`, `a_refusal_says_which_nodes_only_the_plan_names`.
- **The way out, tried on real processes.** With the edit of `bank.toml` undone, `recover` says "Nothing is lost" and payments clear. Taking the new machines
  out is not enough if they replaced others: the plan is then refused for having too few sequencers, until the old ones are put back.
