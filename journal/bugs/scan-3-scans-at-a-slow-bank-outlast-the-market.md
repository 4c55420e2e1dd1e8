# scan-3: scans at a very slow bank outlast the market's time (open)

**Found by** `tallow-sim 138 --market` at 939d792a. The other 99 seeds of `100..200` passed.

**How it shows.** Stuck: a user begins its closing payment one second before the run's limit. No money is at risk.

**Likely cause.** The bank is 16 times slower than usual, and two users who restored their words made 500 restore requests between them. Trade cannot end before their scans do.
That is the kind of run in which [scan-1](scan-1-a-scan-waits-for-each-lost-request.md) showed. It was not traced further.

**Test.** No sure test: any change to the wallet moves the seed.
