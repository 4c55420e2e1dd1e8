# kb-21: a plan that moves the leader passed for a bank that is down

**Found by** CI, where `moves_of_running_nodes_and_a_forgotten_archive` failed once. It failed again in 2 of 32 runs.

**How it showed.** With a new port for `a-sequencer` in `bank.toml`, `apply` said that the bank had no leader, and not that a sequencer cannot move.

**Cause.** The test was right. In those runs `a-sequencer` was the leader. A command looks for each node where the plan puts it, so it found no leader.
Moves were checked only with a leader, since any address may change while the bank is down. By the same code `check` would pass that plan,
and `bundles` would write the wrong address into every bundle.

**Wrong guesses.** That the test took one look at a slow store, and that `tallow dev` restarted nodes from the edited plan. The logs of both
failures named `a-sequencer` as the leader.

**Fix.** If sequencers answer but no leader does, every command that opens the vault refuses a plan that moves a node which still runs at its old address.

**Cost.** Two more looks at the bank, in that case only. `apply` still waits out its patience for a leader before it refuses.

**Test.** The same test now moves each of the three sequencers, so it always meets the leader. It fails without the fix.
