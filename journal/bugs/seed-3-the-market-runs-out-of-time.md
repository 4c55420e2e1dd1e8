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

**The second came into CI's seeds** with the fix of roll-1, which shortened a message and so moved every run. In seed 182 the bank was again sixteen times as slow, with a keyset
every 6 s. A wallet that was restored at 12.5 s had about a third of its restores answered, and was still scanning at 90 s. So it was a hang after all: each rotation gave a wallet more
restores to make than the bank answered in an epoch.

**Fix of the second.** A lost copy cannot have used a keyset that opened after it was lost. So a scan walks only the keysets of the first confirmed list after its first answer. That ended the scan of seed 182,
which then failed on another wallet's probes: ten requests for each rotation, of which the bank answered four in an epoch. So a wallet also probes only the keysets of the first confirmed list since it was opened.

Neither list is saved. We had put the fix off for fear of a list that is too old, and a saved one would be just that in a snapshot. A keyset is still marked as probed only once it has stopped issuing.

**Cost.** None for `tallow wallet`. A program that keeps a wallet open, and is put back with its memory, no longer finds out by a probe in keysets that opened after its start. `rescan` does. The market's limit is unchanged.

**Test.** `a_scan_ends_though_keysets_open_faster_than_it_walks_them` and `a_wallet_probes_no_keyset_that_opened_while_it_ran`. They replace the marked test of seed 182, which any change could move.
`a_snapshot_from_the_middle_of_a_scan_walks_the_keysets_that_have_opened_since` guards the other side.
