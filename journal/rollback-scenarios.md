# Rollbacks, recoveries and upgrades on real processes

## The problem

Release 0.1.0 passed all 19 of its scenarios, and honoured coins twice as soon as two disks went back. The scenarios stayed inside the
faults that the design allowed for, so they could not show it. The new ones were written from the list of faults, before the new rules
existed, and each was played on the released program first (`--program`), since a scenario that has never failed proves little.

## What 0.1.0 did

One run each, with `--seed 1 --outage 10s --rate 1000 --wallets 32`.

| Scenario | 0.1.0 | Breaches of `Once` | Now |
|---|---|--:|---|
| `old-logs` | Carried on | 182 | Stops; `recover` loses nothing |
| `memory-image` | Carried on | 684 | Stops until the zone that knows is back |
| `format-all` | Carried on | 559 | Stops until the disks are back |
| `damaged-log` | Carried on after `vouch` | 201 | Stops until the third zone is back |
| `false-vouch` | The same | 177 | The same |
| `copied-disk` | Both sides served | 176 | Carries on |
| `short-range` | Carried on | 174 | Stops; `recover` bounds the loss |
| `restored-logs`, `all-disks-old` | Carried on | 146, 256 | Stops; the loss is unknown |
| `empty-logs`, `all-logs-old`, `format-logs` | No payment cleared again | 0 | Stops; `recover` loses nothing |
| `recover-killed`, `-raced`, `-undone`, `-epochs`, `-moving` | The same | 0 | The same |
| `sudden-loss` | The same | 0 | Stops; the loss is nothing or unknown, and truly so |
| `zone-and-reboot`, `two-zones-back`, `stray`, `frozen-stray` | Stopped, with only `vouch` as a way on | 0 | Stops; `recover --accept-loss` |
| `old-followers` | Passed | 0 | Carries on |

`old-followers` is the half that 0.1.0 got right. It is there to fail if the new rules stop a bank needlessly. `upgrade-old-logs` and
`upgrade-undone` were played from 0.1.0 to a build without the new rules, and broke `Once` 122 and 135 times.

## Choices

**Second spends are aimed.** Wallets do spend old coins again at random, but in an outage each is waiting on a request, and few of their
coins are among those at risk. So a scenario spends 30 coins in the window that will be lost, and one thread for each gateway offers
them again, with a second's patience, until the end.

**"Nothing is lost" is not taken on trust.** The same wallets and the same record go on through the recovery, so every rule and the
closing sweep apply to the spends from before it. That holds too where the bank asks for `--accept-loss` but nothing was lost in truth.

**A real loss ends the record.** One option was to excuse, in each rule, whatever touches a lost spend. That is an exception in some
twenty places, each of which could hide a real breach. Instead the wallets stop, `recover` runs, and a census asks about every coin.
The value that is unspent again must be within the stated bound, and must all be from after the oldest disk that survived. New wallets
then start a second record, under every rule. In `short-range` the bound was 2.2 and 2.4 times the true loss in two runs: it counts every
coin spent since, and half of the ranges still held theirs. The census does not count mints that could be made again.

**The stores drain first, except in `sudden-loss`.** Killing a leader under load can leave a spend that a signer has answered and no
store holds. If its logs are then lost, so is the spend, and "nothing is lost" would be the wrong thing to demand.

**A seed decides choices, not timing.** Each thread is seeded from its parent, and each wallet's turn and each probe gets a generator of
its own, so that a retry more or less does not shift later choices. `random` used to run until a deadline, and now counts only its
planned waits. A test plays it twice with one seed and demands the same list of faults. Who leads, and what a race brings, still vary.

**The upgrade is checked twice.** `--upgrade-from` needs the old program, which CI does not have. So a bank that the released program
wrote is kept as a fixture, of 0.8 MB: its logs end at positions 485, 574 and 586, the last with 12 uncommitted entries, and its stores at
203, 554 and 574. Its 1,100 recorded spend requests are sent again, and each 200 must bring the same bytes. Its nodes start from their own
bundles, since `tallow dev` would write new ones and hide a step.

## What it found

No coin was honoured twice under the new rules.

- With logs rolled back before the upgrade, `recover` kept every spend, but a melt that the core system had not yet read had no payout.
  Stores of 0.1.0 hold no payouts. The bank rightly calls that loss unknown; the scenario had expected none.
- `recover --dry-run` on a serving bank wrote `admin/seen.json`. It no longer does.

## Promises that nothing checked under faults

The promises were listed again from the manual. These had at most a test on a healthy or simulated bank. A broken build showed that
each new check can fail.

| Promise | Now checked by | Broken on purpose | Caught as |
|---|---|---|---|
| A signed spend is in two zones | `lose-zone` | The leader answers before the commit | `Once`, 7 times |
| Retries and "spent" need no leader | `no-leader` | A retry first asks the leader | No answer |
| No new spend without two zones | `no-leader`, and each scenario above | 0.1.0, as above | `Service` |
| A frozen keyset takes no spend, under any leader | `freeze` | Nobody looks at the flag | `Service` |
| A subscriber hears of a spend, and is told the truth | A habit of the wallets, in every scenario | No second notice | `Service` |
| A green `status` means that a payment clears | Every healing | 0.1.0, with three old logs | Green, and no payment |
| Keys rotate, and zones reboot in turn, without an error | `rotate-keys`, `rolling-restart` | Not tried | |

Still not checked on real processes under faults: fees, locks with several keys, locked mint quotes, HTTP/2, the overdraft after an
accepted loss, and the promises about overload. A killed process keeps its unsynced writes, so only the simulator checks syncing.

## What was wrong with the test

- The aimed payments were entered in the wallets' common book before they were sent, and another wallet would now and then spend the
  coin first. They are now entered afterwards.
- With the second notice broken, a subscriber waited for ever, because the gateway's pings reset its timeout. It now has a deadline.
  So has every operator's command, after `rotate seed` waited ten minutes on a broken build.
- `damaged-log` first flipped a bit in every file. The bank carried on, but rightly kept its alarm about an old log file for a minute, so
  `status` was not green in time. It now flips one bit, in the file that holds the spends, and 0.1.0 fails that too.
- The checker took a page of deposits that ended at a jump in their numbers for one with a gap, though the manual allows it.
