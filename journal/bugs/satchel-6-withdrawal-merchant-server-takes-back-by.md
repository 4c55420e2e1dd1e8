# satchel-6: A withdrawal that the merchant server takes back by itself has no event, so a shop that goes by its feed never learns that it will not be paid

**Found by** a tester of the fixes to the wallet (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** one fault (melts fail for half the coins' life)

**Promise:** docs/merchant.md: after a 202 "the server keeps trying"; a held withdrawal "is `returned`"; the feed has the kind `withdrawal_returned`. No sentence promises this event outright.

## Steps
1. With coins that live 24 s, sell for 100. Lose every melt, and PUT a withdrawal of 80: 202.
2. Wait until it is `returned`, and read the feed.

## Expected
An event that names the withdrawal.

## Got
Only the sale. A shop finds out only if it polls the withdrawal.

## Cause
The fix of kiosk-1 (1b3a7158). With `untold_fee`, `conclude` (orders/settling.rs) records only `Refreshed`, which this feed, at a bank with no fee, leaves out.

## Control
If the melt passes, the feed has `withdrawn`.

## A fix to try
Add a kind, such as `withdrawal_failed`, that does not count as income.

It showed in every run, at least two, at 1d43175d. Run it under `iso`.

## Test

`known-bugs/satchel-6.py`.
