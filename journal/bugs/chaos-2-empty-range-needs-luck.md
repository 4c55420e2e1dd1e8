# chaos-2: `empty-range` passes only if a wallet is lucky

**Found by** a run of CI on a busy machine: "no payment cleared during 'empty every replica of some ranges'".

**Cause.** The test was wrong. With half of the ranges gone, it demands that a payment which needs only the other half still clears. It left that to the
random wallets, and each of those stops at its first request that needs a lost range. In seven runs the phase had 0, 1, 2, 3, 4, 5 and 7 payments, so it
could fail on an idle machine too.

**Fix.** The scenario makes 64 one-coin payments side by side in that phase. Each has one chance in four. The demand is unchanged, and the first run had 25.

**Cost.** The scenario takes 5 s longer.

**The same kind.** The counts of every phase in six whole runs were read. No other phase that demands a payment had fewer than 38.

**A false alarm on the way.** Three copies that ran side by side on the busy machine all failed, since `recover` found a node silent and rightly called the loss unknown.
In three separate banks a process stood still in the same seconds, so the cause was the machine. What held them was not found.
