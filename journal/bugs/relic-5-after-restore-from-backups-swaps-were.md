# relic-5: After a restore from backups, swaps that were refused for good as late or expired clear

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (every disk restored, and every machine rebooted), and an accepted loss

**Promise:** docs/promises.md: "A 400 means that the spend has not happened and never will". These are parts of rows kb-16 and kb-24.

## Steps

1. In a bank with epochs of 20 s, back up every disk.
2. Wait until one swap gets 90003 and another 12003.
3. Restore the backups, start the sequencers under new boot ids, and run `recover --accept-loss 0`.
4. Send the same two requests again.

## Expected

Each gets its refusal again, or a 503.

## Got

Both get 200, in 3 runs of 3. A client that dropped its outputs on the refusal would lose its coin to a late copy.

The bank knows how far behind it is: `/v1/time` gives `current: true` and a `lag` of 40 s, and both deadlines are within that lag. The checklist confirms the time only after payments have resumed.

## Cause

crates/roles/signer/src/task/spend.rs:257 and :314 go by log time alone, which resumes where the backups were made. crates/core/protocol/src/view.rs:169 allows for keysets that lost history may have opened, but not for what it may have expired.

## Control

The backups are made after the refusals, and both refusals stand.

## A fix to try

After an accepted loss, give a 503 to any spend whose deadline is between log time and the sequencers' clocks, until time has caught up or is confirmed. That expires nothing on the clocks' word.

## Test

`known-bugs/relic-5.py`.
