# sim-9302936: `recover` misses the leader of a bank that was restored while it ran

- **Found by** the simulator, with `--disaster every-disk-old`, at 509cef29.
- **How it showed.** A run of `recover --disks-are-current` had seen a leader of its new generation when every disk went back. It gave its word again, and the bank cleared payments, but the command went on waiting for a leader.
- **Cause,** by reading. A command believes no leader of an earlier term than one that it has seen, and that term was undone. It gives up after 160 s, and another run finds the bank well.
- **Fix.** Each time that a wait for a leader runs out, `recover` forgets the terms that it has seen. A leader still needs a majority of fresh answers, so a deposed one is not believed.
- **Cost.** None.
- **Test.** `recover_sees_the_leader_of_a_bank_that_was_restored_while_it_ran`. It replaces the seed, which other changes had redrawn.
