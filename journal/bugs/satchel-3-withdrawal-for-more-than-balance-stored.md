# satchel-3: A withdrawal for more than the balance, stored by 0.5.0, is never refused or settled: it stays pending, a shop cannot stop it, and later sales pay it out

**Found by** a tester of the fixes to the wallet (a model). It is **open**, and this is that tester's report.

**Rank:** 3. **Needs:** one fault (an outage), and an upgrade from 0.5.0

**Promise:** docs/merchant.md: "202 means not known yet: the bank has not answered". docs/wallets.md: too little money is status 1, and `settle` ends the doubt. Only a wallet's payment "whose coins a copy has spent" is said to wait for money.

## Steps
1. A shop on 0.5.0 has 1,000. While its bank is away it PUTs a mistyped withdrawal of 5,000: 202.
2. Upgrade the server, and mend the line. Repeat the PUT for 10 s. Then sell for 4,500.

## Expected
409 `insufficient_funds`, as 0.5.0 gives.

## Got
202 `pending`, with no reason, and the API has no call to stop it. After the sale the server pays out 5,000 by itself.
With `--wallet`, `settle` gives 4 each time, with "is paid once it can be, unless you have run `settle`", where 0.5.0 says "called off".

## Cause
The fix of kiosk-3 (1b3a7158). orders/plan.rs turns `NotStarted` into a wait for every stored draft, and 0.5.0 stored payments before it had looked at their funds. Settling makes the whole token, so it needs the whole amount.

## Control
The same steps on 0.5.0 throughout.

## A fix to try
Use up the name with a swap of any one coin, so that the payment can be refused or called off for every copy.

It showed in every run, at least two, at 1d43175d. Run it under `iso`.

## Test

See its [known issue](../../README.md#known-issues).
