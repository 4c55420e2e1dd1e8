# seed-4: a recovery records no loss, though a whole generation is gone

**Open.**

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
- **Likely cause, not confirmed.** No node in reach held a commit of generation 2, so the return of the first zone removed the last doubt. The only
  sign left was that sequencer 1 had entered that generation, and an interrupted `recover` leaves the same sign. The overdraft would then be a coin that the lost
  generation issued. The trace does not name the coin.
- **Not known.** Whether 0.3.0 does the same, and whether this is only the stated limit of a wrong `--disks-are-current`, which the judge does not excuse here.
- **The fix to try.** Call the loss unknown if a sequencer has entered a generation of which no copy holds the first entry. That must not make every
  interrupted recovery cost a loss.
- **Test.** No sure test. Any change of code moves the seed, and a smaller test would have to assume the cause.
