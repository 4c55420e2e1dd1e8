# tape-3: on slow disks `recover` fenced its own election for ever

- **Found by** a tester of the whole bank under faults (a model), on real processes.
- **How it showed.** With syncs of 1.6 s, `recover` began a new generation every 15 s, and no payment cleared while it ran.
- **Cause.** It gave each election 10 s, and then started again. An election takes about eight syncs in a row.
- **Fix.** Each election gets twice as long as the last. After one of 160 s the command gives up with an error, and leaves that election to go on.
- **Cost.** The first tries are still wasted on such disks. A run that meets several faults in turn notices the later ones more slowly.
- **Test.** `an_election_on_slow_disks_gets_the_time_that_it_needs`. The tester's script passes.
