# seed-3: the market runs out of time, with no wallet stuck

**Found by** a search of 1,800 fresh seeds of the simulator's market (7000662 and 7000739, on b30c74f).

**How it shows.** A wallet still has a request open 60 s after the faults have ended.

**Cause.** In both traces the wallet is getting answers to the end.

In 7000662 the request is under two seconds old. A stage ends only when all sixteen wallets are idle at one instant. But the keyset changes every 10
s, and each change starts a probe in every wallet, over links that harm 30% of messages.

In 7000739 the bank is sixteen times as slow as usual, and answers about 40% of restores within the 0.1 to 1 s that simulated wallets wait. A wallet's
scan gets one answer a second for a minute, while a new keyset comes every 6 s. We did not find out whether it would ever have ended.

Both need epochs of seconds. We take them for the market's limit meeting its own scale, and not for a hang.

**Fix of the first.** Once trade is over, each user settles, is counted and proves its coins at its own pace. No count depends on another user by then. The limit is still 60 s, for all of it.

**The second is open.** A scan could skip the keysets that open after it began. But which those are depends on a list that may be old, a mistake there loses coins, and no bank with real epochs would gain. The
limit has not been changed.

**No sure test.** Each took one seed in 1,800, and any change of code moves the seeds.
