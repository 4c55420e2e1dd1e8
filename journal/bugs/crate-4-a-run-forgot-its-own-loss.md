# crate-4: the run that gave up spends ended with "There is nothing to recover"

- **Found by** a tester of recovery (a model), on real processes.
- **How it showed.** `recover` began a generation with an unknown loss, waited for a signer, and saw no leader for 3 s. It exited with 0, `"loss": "nothing"` and no lost payouts.
- **Cause.** Each stage carried the report, and starting again dropped it. The next look found a healthy bank. The wait for a leader was also counted from the stage's start.
- **Fix.** The run keeps the report of each generation that it orders, and its last report takes in all that took effect. The wait counts from when it last saw a leader.
- **Cost.** None.
- **Test.** `a_run_states_its_loss_though_it_has_lost_sight_of_the_leader_since`. The tester's script passes.
