# Each call of the library opens the wallet anew

**The problem.** The wallet's core was written for a command, which exits. The library kept that core in memory between calls, with whatever a call had left: the bank's time
([pouch-1](bugs/pouch-1-an-old-time-refused-a-token.md)), coins held for a merge ([pouch-3](bugs/pouch-3-an-open-wallet-hid-its-balance.md)), and an unsent question ([pouch-4](bugs/pouch-4-a-false-restore.md)).
Earlier rounds had met the same kind three times, and had mended each by itself: unsaved payments, an old list of keysets, and [a request that outlived its keyset](bugs/holdall-7-retries-after-archiving-stay-pending.md).

| Option | Verdict |
|---|---|
| Clear each piece of state that has caused a bug. | A shop has over 20 fields that are not stored, and each new one would need the same care. |
| Forget everything but the keysets and the time, and keep those for 3 s. | It saves two requests in a burst of calls. But a locktime can pass in those 3 s, so each verdict would have to know how old its facts are. |
| **Forget everything, and read the shop's rows again.** | Chosen. An open wallet cannot differ from a reopened one. It deleted `drop_drafts`, and the second try after an unknown keyset. |

The database stays open, and so does the link, which knows the gateways that have failed.

**Cost.** A call that gives a new order asks for the keysets and the time first. Before, it did so only if it had not for 3 s, so only a burst of calls pays those two round trips.
Every call reads the purse again, which holds about 256 coins at most. An open wallet can no longer write an invoice without a network, which a reopened one never could.

**The guard.** `the_same_story_gives_an_open_wallet_and_a_reopened_one_the_same_outcomes_and_balances` plays seeded stories both ways, with lost requests and replies, fees, locks and new keysets.
The old code failed its first story. The new code passed 400, and CI runs 8.
