# seed-4: a recovery records no loss, though a whole generation is gone

- **Found by** the simulator: `tallow-sim 11208 --disaster rival-generation --trace`, at commit c44ca0f. It was one of about 340 such seeds.
- **What the trace shows,** by simulated second:
  - 11.8: all three sequencers enter generation 2, which begins at position 115. Sequencer 1 has an empty log, and its zone is cut off.
  - 14.2 to 15.1: sequencers 2 and 3 run that generation without it, to position 144 at least.
  - 15.1: everything loses power, and their two zones go back to before the recovery. The first zone stays off until 35.1. Its store is at 114.
  - 22.1 to 28.2: `recover` calls the loss unknown, since that zone does not answer.
  - 32.0: the last run begins, with `--accept-loss 1048576` and a wrong `--disks-are-current`.
  - 51.6: with the first zone back, generation 3 begins at 115, from store 10, with `loss: None`. Sequencer 3 logs that sequencer 1 is "of a
    generation that no recovery has settled with ours".
  - 51.62: a claim "spends more of epoch 4 than was issued", and the judge fails the seed with `BadEntry`.
- **Cause.** No node in reach held a commit of generation 2, so the return of the first zone removed the last doubt. The only sign left was that sequencer 1
  had entered that generation, and `recover` took that for an interrupted run. A small test of the plan gives the same "nothing is lost" from just those answers.
  So does a sequencer that holds the generation's first entry, which the first idea for a fix would have missed.
- **Fix.** A generation commits only once two voters have entered it. So if one alone has, and no commit of it is known, either the run was interrupted between
  two sequencers, or the other has gone back. Stores in two zones that have run since the bank had a leader rule out the second. Without them the loss is unknown.
- **Cost.** A run that is interrupted in those few milliseconds, and is followed by a restart of the stores, needs `--accept-loss`. The simulated operator allows
  that reason only while a sequencer is in that state.
- **Not closed.** If the third zone missed the recovery altogether, nothing remembers it, and a wrong `--disks-are-current` is believed. The promises list that.
- **Test.** `a_recovery_that_only_one_sequencer_remembers_may_have_been_followed_by_payments`. The seed itself has moved with the code.
