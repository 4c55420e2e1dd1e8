# rescue-2: `recover` said to start nodes that had never been added

- **Found by** a tester of the new recovery (a model), on real processes. The fix of operator-17 caused it.
- **How it showed.** `bank.toml` had been edited to replace two machines, and `apply` had not run. `recover` refused until they answered, though they had no bundles.
- **Cause.** It cannot tell such a node from one that a newer `admin/` has added, and did not say where the name came from.
- **Fix.** It names the nodes that only `bank.toml` knows, and says to take out any that was never added.
- **Cost.** None.
- **Test.** `a_refusal_says_which_nodes_only_the_plan_names`.
