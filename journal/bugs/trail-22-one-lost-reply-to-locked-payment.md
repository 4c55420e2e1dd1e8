# trail-22: One lost reply to a locked payment costs a Nutshell user that payment

**Found by** a tester of old leads (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** one ordinary fault (a lost reply)

**Promise:** README.md: "an honest retry gets the same bytes". Nutshell makes none.

## Steps

Row kc-10. The script needs `NUTSHELL`, the path of its `cashu`.

Nutshell 0.21.0 has 4,096, and runs `send 1000 --lock P2PK:KEY`. The connection breaks after the swap commits. Restore it from its words.

## Expected

The payer or the payee can get the 1,000.

## Got

No token is printed, and the restore finds 3,096. It had exact coins, so the loss of change was not shown. It showed in 3 of 3 runs.

## Cause

The fault is Nutshell's: the locked outputs' secrets were only in its memory. The bank saw them blinded.

## Control

The reply arrives. The payee gets 1,000, and the restore finds 3,096.

## A fix to try

No answer of the bank can mend it. Offer Nutshell a change that saves its outputs first.

## Test

`known-bugs/trail-22.py`.
