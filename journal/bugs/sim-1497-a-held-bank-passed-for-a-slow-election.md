# sim-1497: after a second power cut, `recover` took the held bank for a slow election

- **Found by** the simulator: seeds 657, 1497 and 1672 at e359dfa1, and 177 of `--market` a few commits later, were stuck. No release had it.
- **How it showed.** `recover --disks-are-current` gave its word and saw a leader. Before the stores served, the power failed again, and the command waited for a leader for 160 s. Nothing was lost.
- **Cause.** Since the fix of [slow-resume-1](slow-resume-1-a-slow-election-became-a-recovery.md), the command goes on waiting while no sequencer names a stoppage. One that is held names none.
- **Fix.** A bank with a held sequencer is not electing. The command looks again and repeats its word, as it did before that fix.
- **Cost.** None on a payment's path.
- **Test.** `a_bank_that_is_held_again_is_not_taken_for_a_slow_election`.
- **A wrong guess.** 4554c687 was thought to have cured these seeds. It cured 1964, which ends with the same message, and 1672 passed by chance.
