# The seeds that failed after 0.4.0 was frozen

Several seeds failed on 0.4.0's code after its last commit, and were not written down in the repository. Any change of logic redraws every
seed, so they were hunted for an hour with the simulator of d7ca816a.

| Kind | Range, without its end | Seeds |
|---|---|--:|
| Plain | `10011800..10020000` | 8,200 |
| Forced, in blocks of 50 that take the disasters in turn | `10111000..10118900` | 7,900 |
| Market | `10201500..10203400` | 1,900 |

| Seed | Failure | What it is |
|---|---|---|
| 10017583 | `Stuck` | A store restarts on a backup from the middle of a copy, and never copies its missing slots after a recovery. The cause was not found. Pooling has replaced that code. `a_backup_from_the_middle_of_a_copy_is_completed_after_a_recovery` builds that state on real stores, with a stand-in for the sequencers, and passes. |
| 10114325 and 10115744, `--disaster created-again` | `Stuck` | Logs are emptied during a sequencer's replacement, and `recover --disks-are-current` waits for a leader. By their traces both are [sim-26](bugs/sim-26-recover-waits-for-an-election-that-cannot-end.md). |
| 10201975, 10202211 and 10202695, `--market` | `Stuck` | A wallet has not finished at the limit. Not traced, since that wallet's core is gone. |
| 10202369 `--market` | `WrongAnswer` | The judge expects a lock to run from a time in `1800028770..=1800000013`, which is empty. It dated the lock from a log time that was eight hours ahead and was then rewound, so the fault is the judge's. |

The market's block `10203400..10203450` had not ended after 18 minutes, where others took one or two, and was stopped. Its seed is not known.

None of these shows a wrong answer of the bank.

## Seeds that failed on the way to 0.5.0, and were not replayed

They ran on 25c90b33 with pooling not yet committed, so no commit replays them. A search of forced disasters should look for their like.

| Seed | Failure |
|---|---|
| `1007 --disaster two-old-disks` | A retry was "too old to tell" before its window had ended, with no recovery in the run. It does replay, on 27dd5736 without the change that 3f770cb4 made to the signer. It is [change-1](bugs/change-1-a-retry-outlived-its-blanks.md): a melt of a coin of epoch 4 had a blank of epoch 3, which was archived first. |
| `1222 --disaster two-zones-back` | `FalseReport`: the loss was overstated. Fixed by reading. |
| `1303 --disaster second-loss` | Probably the judge, which counted payouts' records as money. |
