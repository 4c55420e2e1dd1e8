# The finders' scripts, run again

Each bug came with a script that shows it on real processes. All 258 were run on commit `d9e5069e`. A script whose set-up fails proves nothing, and 44 gave no verdict.
A tester (a model) found out why, and adapted a copy of each until it reached its point. **No bug that we call fixed showed.**

Most stopped at [the hold](restored-whole.md). Their copies give a *wrong answer*: `recover --disks-are-current` after a restore, from a copy of `admin/` that is as old as the backup.
Most copies ran once, and none ran without its trigger. The last column says whether the copy shows its bug on 0.3.0, and so whether it is known to be able to fail.

## Scripts that gave no verdict

| Bug | Why, and what the copy saw | The bug | Shows on 0.3.0 |
|---|---|---|---|
| fork-4 | The restored bank is held; after a wrong answer the newer mark is still kept, and stops the bank. | Gone | Yes |
| fork-5 | The restored bank is held; after a wrong answer the shown mark outlives a new view, and gets no 200. | Gone | Yes |
| fork-7 | The first recovery now calls the loss unknown; with 0 accepted, only the 1 missed spend of 301 is lost. | Gone | Yes |
| fork-9 | A recovery now keeps a rotation that `admin/` knows; from an old `admin/`, the cut-off zone gives 503. | Gone | Yes |
| fork-11 | A copied marker no longer vouches; with a stand-in for a machine's image, `recover` keeps the 500 spends. | Gone | Yes |
| fork-known-8 | The restored bank is held; after a wrong answer the late reply is believed (it is caught only in some runs, so the copy tries five times). | Open | Yes |
| leads-2 | It was not told where `deploy/` is. | Gone | Not run |
| leads-11 | It was not told where `deploy/` is. | Gone | Not run |
| leads-12 | It was not told where `deploy/` is. | Gone | Not run |
| log-2 | Every power cut now holds the bank; once the first is answered, the second is dated to within 1 s. | Gone | Yes |
| log-8 | It needs 540 s (the original was run; the copy is the same). | Gone | Not run |
| operator-5 | **The refusal is the fix:** `init` refuses data among the bundles. | Gone | Yes |
| operator-9 | **The hold is the fix:** nothing clears, and `recover` calls the loss unknown. | Gone | Yes |
| operator-11 | **The stop is the fix:** no coin clears again, and `recover` states the loss. | Gone | Yes |
| store-1 | Runs have random names now; a foreign run under the store's own name frees no coin. | Gone | Yes |
| store-2 | Its third case named a run `0000000000.run`; all three stores start with their bad sector. | Gone | Yes |
| store-3 | It needs about 460 s; swaps clear past the old limit of keysets. | Gone | Not run |
| treasury-2 | The restored bank is held; after a wrong answer the mark stops it, although its key is newer. | Gone | Yes |
| treasury-4 | The restored bank is held; after a wrong answer the core system's mark stops it, despite a second keeper. | Gone | Yes |
| treasury-7 | The restored bank is held; after a wrong answer the printed payout's mark stops it. | Gone | Yes |
| treasury-8 | The mark now comes before printing; ended while a proxy holds that mark, the run makes its money once. | Gone | Yes |
| treasury-15 | The restored bank is held; after a wrong answer `--uncollected` shows its mark, which stops the bank. | Gone | Yes |
| treasury-17 | The restored bank is held; after a wrong answer payout 1 is named as perhaps lost. | Gone | Yes |
| treasury-18 | The restored bank is held; after a wrong answer Bob's payout is on the doubtful list. | Gone | Yes |
| treasury-known-edge-10 | **Status 4 for an unsigned refusal is the fix,** and the script allowed only 0 and 3. | Gone | Yes |
| treasury-known-edge-13 | The restored bank is held; after a wrong answer all 10 deposits are listed, and no spent melt lacks a payout. | Gone | Yes |
| wallet-14 | **The refusal of the twin is the fix;** the payee then takes the real coin, and `settle` says so. | Gone | Yes |
| wallet-22 | **The refusal of the stranger's token is the fix;** the honest token then clears. | Gone | Yes |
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

## Scripts whose verdict misled

The first two said that their bug showed. The last three said that it did not, but had not reached their point. The output of only about 35 passing scripts was read, so there may be more of those.

| Bug | Why, and what the copy saw | The bug | Shows on 0.3.0 |
|---|---|---|---|
| leads-10 | Its oracle is out of date: an upgrade from 0.1.0 is now held, and after the manual's answer the time is 1 s behind (0.3.0: 78 s). | Gone | Yes |
| vouch-6 | Its oracle is out of date: the hold is meant and now documented, the alarm blames no reboot, and the answer ends it. | Gone | Not run |
| signer-1 | The hold kept it from its point; after a wrong answer the command asks again, and prints no lost payout. | Gone | Yes |
| operator-17 | It stopped at the hold; after a wrong answer `recover` still finds a2's store, and states a loss. | Gone | Yes |
| fork-known-3 | A copied folder is now noticed; with a stand-in for a machine's image the coin clears twice. | Open | Yes |
