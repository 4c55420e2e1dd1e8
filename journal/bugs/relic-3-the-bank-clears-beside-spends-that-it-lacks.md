# relic-3, kb-5: the bank clears beside spends that it knows it lacks

**Found by** a tester of recovery (a model). The manual admitted it, and chaos `stray` expected it.

**How it showed.** A zone returned after an accepted loss, with spends that the bank lacked. `status` said so, yet those coins read
`UNSPENT` and cleared again until somebody ran `recover`.

**Cause.** Only the returned node knew. The leader never asked.

**Fix.** A sequencer or store that stays out tells the leader where its committed records end. If the leader's history may lack them, it
logs `Command::Unpooled`. From then on no claim is taken and no barrier answered, across restarts too. Only a recovery ends that, and it
refuses to go on while that node is silent, unless it has its folder or `--without`, or the node has been removed. Raising the fence
was the alternative. That would not say whose records are due, and would also stop `freeze` and the removal of a stolen node.

Marks alone leave nothing to pool, and tails follow ordinary crashes, so neither stops the bank.

**Cost.** Payments wait for the operator. A coin can still clear in the moment before the leader has heard the node.

**Tests.** `pooling::a_zone_that_returns_with_a_spend_that_was_given_up_keeps_it_until_it_is_pooled` and
`rivals::a_rival_stays_out_with_its_log_until_a_recovery_has_read_it`. Chaos `stray`, `frozen-stray` and `rival-generation` demanded
service beside such a zone, and now demand a stop.
