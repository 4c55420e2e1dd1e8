# relic-15: After an upgrade during a hold of 0.4.0, `resume-mints` leaves the deposits owed too high, and the audit passes

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** several faults (all logs lost and one range restored, under 0.4.0), then an upgrade

**Promise:** CHANGELOG.md: `resume-mints` "corrects the totals of deposits". This is row kb-33.

## Steps

1. Under 0.4.0 (`TALLOW_040`), with two stores in each zone, back up the stores and report 32 deposits of 64.
2. Lose every log, restore the first range's stores, and accept the loss.
3. Upgrade. Send every report again, and run `resume-mints` and `audit`.

## Expected

`deposits_owed` is 2,048.

## Got

It is higher, such as 2,560, in 3 runs of 3. `resume-mints` exits with 0, and does not say that it corrected nothing. The audit passes. A bank that 0.1.0 created, and whose hold this release made, also ended at 2,560, in 1 run of 1 by hand.

## Cause

crates/roles/admin/src/correct_deposits.rs:41 does nothing if the ledger has no `deposit_floor`, and 0.4.0 recorded none.

## Control

This release makes the hold, and `deposits_owed` is 2,048.

## A fix to try

Correct such a hold with no floor. A correction that lowers the figure already leaves the limit on mints alone.

## Test

See its [known issue](../../README.md#known-issues).
