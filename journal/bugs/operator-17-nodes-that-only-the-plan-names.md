# operator-17: "Nothing is lost", without asking nodes that `bank.toml` names

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** A second operator had today's `bank.toml` and an older `admin/`. After a restore, `recover` said that nothing was lost,
  and 20 coins cleared again. A store that held them was running.
- **Cause.** `bank.toml` gave only addresses, and only members of the chosen view counted as silent.
- **Fix.** It [learns such a node's id from its certificate](../whom-a-recovery-hears.md) and asks it. If it does not answer it is silent,
  like a member of any other list, and the loss is unknown.
- **Cost.** A node that was put in `bank.toml` and never started makes the loss unknown, unless two sequencers have proof or stores have kept running. The report names it.
  Looking for it takes up to 3 s.
- **Tests.** `nothing_is_called_safe_while_a_node_that_any_list_names_is_silent`, and on real processes
  `a_recovery_keeps_the_spends_on_a_store_that_only_the_plan_names`.
