# lull-1: `recover` fenced a bank that was only slow, and then raised no loss

- **Found by** `a_loss_that_is_accepted_on_the_running_bank_holds_mints`, once, on an overloaded machine.
- **How it shows.** `recover --accept-loss=200` on a running bank stopped its leader, began a generation that lost nothing, and exited with 0. The accepted loss stayed at 100, and mints were not held anew.
- **First cause.** The survey believes a leader only once it has committed all that its log held at its first answer, and while its answers are under 2 s old. `recover` decided after 1 s. One long sync was enough: the unit test fenced at 1.1 s. The logs of the real run do not show which of the two it met.
- **Second cause.** The sum was raised only if the run had found the bank running, so the same command did two things, by the timing.
- **Fix.** While any voter says that there is a leader, `recover` waits up to 10 s for the survey to believe it. No wait is long enough for every machine, so every run that records no loss of its own now raises the sum.
- **Cost.** A bank whose leader is elected but can commit nothing is recovered up to 9 s later.
- **Tests.** `a_bank_whose_leader_is_only_slow_is_not_fenced`, `a_recovery_that_loses_nothing_raises_an_accepted_loss_as_a_running_bank_does`.
