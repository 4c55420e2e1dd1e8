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

**It came into CI's seeds** with the fix of roll-1, which shortened a message and so moved every run. In seed 182 the bank is again sixteen times as slow, with a keyset
every 6 s. A wallet that is restored at 12.5 s has about a third of its restores answered, and is still scanning at 90 s. No recovery takes place in it.

**Test.** `a_restored_wallet_ends_its_scan_at_a_slow_bank_whose_keysets_change_fast` plays that seed, and is expected to fail. CI plays the other 199 as before. Any change
of code can move the seeds, so if this test passes, that alone does not show a fix.
