# The finders' scripts, run again

## On the release's code

All the scripts and copies below that were still at hand, and those of the last finds, were run once more on commit `dda0e3b3`: 224 in all. Only the verdicts that had changed were looked into.

| Verdict | Runs | Why |
|---|--:|---|
| Does not show | 172 | |
| Shows a known issue | 18 | |
| Shows what we hold to be right | 3 | keep-4 and strand-3 have their verdicts in their files. seal-2's script takes the new refusal for the bug, and the advice in that refusal keeps all 20 spends. |
| Set-up fails, as it did on `6a2b88d0` | 26 | Their copies are counted above. |
| Set-up fails on a held mint | 4 | fork-8, treasury-5 and its copy, and a mode of treasury-1. With `resume-mints` after each recovery, fork-8 and the two copies do not show. |
| Set-up fails on a second payment | 1 | stub-2's restored payer pays one invoice again, which the bank now refuses. |

## On commit `6a2b88d0`

Each bug came with a script that shows it on real processes. A tester (a model) ran 168 of them twice on commit `6a2b88d0`: the 137 that showed the bugs of 0.3.0, and 31 from the
latest testers of the fixes. A script whose set-up fails proves nothing, so it adapted a copy of each such script until that reached its point. 121 more were [last run earlier](#scripts-that-were-not-run-again).

| Verdict, in both runs | Bugs of 0.3.0 | Later bugs |
|---|--:|--:|
| Does not show | 104 | 23 |
| Set-up fails, and the copy does not show | 25 | 0 |
| Set-up fails, and the copy shows a known issue | 1 | 0 |
| Shows a known issue | 6 | 6 |
| Shows a bug that the README did not list | 1 | 2 |

**One script of a bug that we call fixed showed: treasury-5,** by another cause than the one that was fixed. The machine was busy, with a load average of 100 or more for much of the time, on 32 cores.
The end of each script's output in the first run was read. Only fork-known-8's copy ran without its trigger, but each copy for a bug of 0.3.0 also ran once on that release and showed its bug there, so it is known to be able to fail.

## Scripts that showed

| Bug | What it saw | In the README, then |
|---|---|---|
| treasury-5 | In both runs the fifth `recover` exited with 1, and the next called three sequencers silent. A copy that repeats the command gets through all nine losses, past the old limit of 16 MiB. See below. | No |
| reel-1 | `recover` does not name a removed founder's store as missed, and takes `--accept-loss 0`. All 20 spends clear again. | No |
| reel-2 | `recover` ignores the vault's keysets unless `bundles` has run, and the new seed's coins get 12001. | No |
| treasury-known-edge-11 | A coin that was paid out is melted again, with no overdraft. | Yes |
| treasury-known-edge-12 | 40 deposits count as 57. | Yes |
| treasury-19 | 40 cancellations count as 50. | Yes |
| wallet-20 | Nutshell's restore finds none of 1,024. | Yes |
| wallet-21 | Nutshell's restore finds 200 of 500. | Yes |
| wallet-known-7 | The first run is killed, and the second gives 5. | Yes |
| bolt-3 | The second recovery takes nothing from the backup. | Yes |
| seal-3 | The same for running stores: 20 of 60 spends clear again. | Yes |
| seal-2 | `recover` makes no progress until a new store starts on an empty folder. | Yes |
| stub-1 | A snapshot gives 5 for an invoice that nobody paid. | Yes |
| stub-3 | The first token for an open invoice is refused. | Yes |
| stub-5 | `settle` says "not paid". | Yes |

**What is left of treasury-5** is again-1. By reading, each poll of an operator's command brings the whole ledger, and must be answered in 2 or 3 s. With 10,000 payouts owed and a line of 20 Mbit/s,
`status` said that a running bank could clear nothing, `freeze` failed, and `recover` called every sequencer silent on each try. It passed at 1,000 Mbit/s, or with nothing owed. Release 0.3.0 has it too.

## Scripts that gave no verdict

Many stop at [the hold](vouching.md). Their copies give a *wrong answer*: `recover --disks-are-current` after a restore, from a copy of `admin/` that is as old as the backup.
Others expect plain `recover` to work after two logs are lost, and their copies *accept 0*. Only log-2's copy has a new oracle, and operator-5's takes the refusal for a pass.

| Bug | Why, and what the copy saw | The bug |
|---|---|---|
| fork-2 | With 0 accepted, the running history is kept, with all 400 spends. | Gone |
| fork-4 | The restored bank is held; after a wrong answer the next `payouts` exits with 4. | Gone |
| fork-5 | The restored bank is held; after a wrong answer the shown mark outlives a new view, and gets no 200. | Gone |
| fork-7 | With 0 accepted, only the 1 missed spend of 301 is lost. | Gone |
| fork-9 | A recovery now keeps a rotation that `admin/` knows; from an old `admin/`, the cut-off zone gives 503. | Gone |
| fork-11 | A copied marker no longer vouches; with a stand-in for a machine's image, `recover` keeps the 500 spends. | Gone |
| fork-known-8 | The restored bank is held; after a wrong answer the late reply is believed, and stops the bank. It showed in 7 of 8 tries. | Open |
| leads-5 | With 0 accepted, `status` lists the new machines, and `recover` works on empty disks. | Gone |
| log-1 | With 0 accepted, an empty sequencer is refilled after 600 restarts of the leader. | Gone |
| log-2 | Its oracle is out of date, since every power cut now holds the bank. Once the first is answered, the second is dated to within 1 s. | Gone |
| operator-5 | **The refusal is the fix:** `init` refuses data among the bundles. | Gone |
| operator-9 | **The hold is the fix:** nothing clears, and `recover` calls the loss unknown. | Gone |
| operator-11 | **The stop is the fix:** no coin clears again, and `recover` states the loss. | Gone |
| store-1 | Runs have random names now; a foreign run under the store's own name frees no coin. | Gone |
| store-2 | Its third case named a run `0000000000.run`; all three stores start with their bad sector. | Gone |
| treasury-2 | The restored bank is held; after a wrong answer the mark stops it, although its key is newer. | Gone |
| treasury-4 | The restored bank is held; after a wrong answer the core system's mark stops it, despite a second keeper. | Gone |
| treasury-7 | The restored bank is held; after a wrong answer the acknowledgement gets no answer. | Gone |
| treasury-8 | The mark now comes before printing; ended while a proxy holds that mark, the run makes its money once. | Gone |
| treasury-15 | The restored bank is held; after a wrong answer `--uncollected` prints nothing, and the bank stops. | Gone |
| treasury-17 | The restored bank is held; after a wrong answer payout 1 is named as perhaps lost. | Gone |
| treasury-18 | The restored bank is held; after a wrong answer Bob's payout is still listed, as doubtful. | Gone |
| treasury-known-edge-10 | **Status 4 for an unsigned refusal is the fix,** and the script allowed only 0 and 3. | Gone |
| treasury-known-edge-13 | The restored bank is held; after a wrong answer all 10 deposits are listed, and there are more payouts than spent melts. | Gone |
| wallet-14 | **The refusal of the twin is the fix;** the payee then takes the real coin, and `settle` and `verify` say so. | Gone |
| wallet-22 | **The refusal of the stranger's token is the fix;** the honest token then clears. | Gone |

leads-2, leads-11 and leads-12 must be told where `deploy/` is. log-8 needs `nft` and 560 s, and store-3 needs 510 s. They then pass as they are, and so does leads-10 now.

## Passes that say less than they seem to

| Bug | Why | The bug |
|---|---|---|
| fork-known-3 | A copied folder is now noticed. In a copy with a stand-in for a machine's image, the coin clears twice. | Open |
| operator-17 | It ends when `recover` asks for a loss. In a copy that gives a wrong answer, `recover` still finds a2's store, and states a loss. | Gone |
| crate-1, fork-known-4, log-7, purse-4, stub-4 | Each shows only the part that was fixed. | Partly open |

## Scripts' other modes

Eighteen other modes that the scripts offer were run too, such as a flipped bit in place of a missing file. Two needed a copy, and neither copy showed its bug:
with all three stores emptied the bank of bolt-1 now stops, and treasury-1 after an earlier recovery must accept 0.
bolt-5 with wrong witnesses failed one run of three, by a swap of 1.2 s against its limit of 1 s. Single coins were as slow in that run, and the other two stayed under 150 ms.

## Scripts that were not run again

The other 121 were last run on commit `d9e5069e`, where no bug that was then called fixed showed. These gave no verdict there, or one that misled, and the table says what their copies saw then.
Most ran once, and few of the passing scripts' outputs were read.

| Bug | Why, and what the copy saw | The bug, then | Shows on 0.3.0 |
|---|---|---|---|
| core-1 | Its 30 rounds need 520 s; the copy plays 15. | Gone | Not run |
| core-4 | It needs 640 s (the original was run; the copy is the same). | Gone | Not run |
| desk-1 | The freeze is now kept, so `status` is red where a last step wanted it green; seed and key are kept too. | Gone | Yes |
| final-1 | It took arguments and had no verdict; the restored shop gives 5. | Gone | Not run |
| final-2 | It took arguments and had no verdict; the second token gets 3. | Gone | Not run |
| final-3 | It took arguments and needs a build that is gone; rewritten, a sequencer restarts with no inodes or pages left. | Gone | Not run |
| glean-2 | Its first recovery now calls the loss unknown, so the copy keeps the stores running. | Gone | No |
| glean-3 | As glean-2. | Gone | No |
| glean-4 | As glean-2; the last of 20 spends then clears again. | Open | Not run |
| ledger-3 | The restored bank is held; after a wrong answer Bob's payout is on the doubtful list. | Gone | Yes |
| rescue-3 | The restored bank is held; after a wrong answer the fork that only a log holds is kept, with all 40 spends. | Gone | No |
| rescue-4 | Its first recovery now calls the loss unknown; with 0 accepted, the stores mend after 520 elections (600 s). | Gone | Not run |
| shop-11 | Status 0 after a failed last sync is the fix, so the script never reached the kill, which is still open. | Open | No |
| tools-1 | **The refusal by `apply` is the fix.** | Gone | No |
| tools-6 | With every node stopped no amount is stated; with stores running, an amount over 2^64 is stated and taken. | Gone | Yes |
| vouch-4 | It needs its own small /dev/shm, which the copy mounts. | Gone | Not run |
| vouch-6 | Its oracle is out of date: the hold is meant and now documented, the alarm blames no reboot, and the answer ends it. | Gone | Not run |
| signer-1 | The hold kept it from its point; after a wrong answer the command asks again, and prints no lost payout. | Gone | Yes |
