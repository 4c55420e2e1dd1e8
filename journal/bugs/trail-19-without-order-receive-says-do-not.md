# trail-19: Without `--order`, `receive` says "do not ship again" of a sale that never gave 0, or gives 0 twice

**Found by** a tester of old leads (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** one ordinary fault (a kill), or a lost reply and an old folder

**Promise:** docs/wallets.md: "a token gives 0 once and then 5".

## Steps

Row kc-5.

Three shops each receive a token, and run the same command again.

1. One is killed as it exits.
2. One loses the reply, is backed up, and goes on from the backup.
3. One loses the request, has a snapshot taken, finishes, and goes back.

## Expected

One 0 each, or a status which says that it cannot tell.

## Got

The statuses are: killed, 5; then 4, 5; then 4, 0, 0. So two customers get nothing, and one gets the goods twice. It showed in 3 of 3 runs.

## Cause

`crates/clients/wallet/src/cli/unreported.rs` decides between 0 and 5 by a local list, which cannot change in one step with the exit.

## Control

With no fault, each gives 0 and then 5.

## A fix to try

The journal shows that nothing mends the first and third without an id. So require `--order` unless a person is at the terminal. A backup knows that it is one, and can say `untraced` in place of 5.

## Test

`known-bugs/trail-19.py`.
