# A loss opens no keyset

**Problem.** Lost outputs leave a gap in wallets' counters, and a restore stops there ([basket-1](bugs/basket-1-after-bank-accepts-loss-shops-words.md)).
From 20c748e4 on, a recovery with a loss retired the active keyset and opened another. No release did. Testers and the simulator then found what that broke.

| Bug | What the new keyset did | Can it be undone? |
|---|---|---|
| [signet-1](bugs/signet-1-a-lost-order-gets-a-second-token.md) | A repeated `issue --order` gave a second token. | No: money is created. |
| [darn-1, darn-2, signet-2](bugs/darn-1-a-restore-strands-the-keysets-of-forgotten-recoveries.md) | A later restore forgot the keyset, and refused its coins. | No: the coins are dead. |
| [signet-5](bugs/signet-5-a-paid-melt-with-change-cannot-clear-again.md) | The retry of a paid melt got 12002, and its coins stayed unspent. | No: they can be spent again. |
| [sim-1774](bugs/sim-1774-an-inherited-freeze-was-not-listed.md) | It inherited a freeze that nobody listed. | Yes, by `unfreeze`. |
| basket-1, without it | A restore from words misses coins. | Yes, by `restore --gap`. |

It also loosened three checks: the simulator's judge excused a 12002, its operator ended freezes that it had not ordered, and the process tests' `verdict` passed over a retired keyset.

| Option | Verdict |
|---|---|
| Mend each bug. | signet-1 needs signers to issue into a retired keyset, darn-2 a new command in the log, and signet-5 a new kind of tab. That is three mechanisms to save one. |
| Open the keyset, and let the old one sign on. | Orders still follow the active keyset, and a restore still forgets it. |
| **Delete it.** | Chosen. The three checks are as strict as before. |

**The wrong guess** was that a keyset is cheap. Retries, named orders and restores all rest on one fact: the keysets follow from the seed and the terms alone, so every history opens the same ones.

**Cost.** basket-1 is back. No format changed, and nothing on a payment's path.
