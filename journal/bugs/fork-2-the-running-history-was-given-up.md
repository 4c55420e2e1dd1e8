# fork-2: `recover` gave up the running history in place of its rival

- **Found by** a tester of forks (a model), on real processes.
- **How it showed.** A rival generation held zone c and one store of zone a. In half of the banks `recover` kept it, and erased 400 payments.
- **Cause.** A zone counted for each history that any of its nodes held, so both had two. The generations' random nonces broke the tie.
- **Fix.** It keeps the generation in which it saw a leader. A second run after an interrupted one sees none, so the next test is the zones of
  *sequencers*, of which a running bank has two. Then come all zones, and the value spent.
- **Cost.** None.
- **Test.** `the_generation_that_runs_goes_on_although_its_rival_has_a_store_in_as_many_zones`.
