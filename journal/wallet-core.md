# The wallet's core, on order ids

## The problem

The core of 0.4.0 had 4,483 lines, and much of it guessed what a lost copy of the wallet had done: from runs of signed counters,
from serials that branched, from files that were newer than the state. Most of the wallet's late bugs came from mending those guesses,
and five stayed open ([short-2](bugs/short-2-a-locked-token-that-nobody-has.md), purse-4, copy-8, wallet-21, sale-6). It could not
carry a server either: each step rewrote every coin, and one file held one shop.

## What was built

Five rules, which `crates/clients/wallet/src/orders/mod.rs` states. The work on an order is one function that runs from the top each
time, and stops where it lacks an answer. So the only progress that is stored is a saved swap, and a restart needs no code of its own.
Strays, probes, branching serials, claims, redirection, four of five kinds of counter, random outputs and their second swap are gone.

It has as many lines as the files that it replaced, about 5,100, and also holds the database, shops, the history, deposits and withdrawals.
The tests of the old guesses went with them, so earlier entries of this journal name some that are only in release 0.4.0.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Storage | redb or SQLite. A trial before the work, at 50 sales a synced commit: 12,300 and 13,100 sales a second against 10,100 and 8,800. | redb. Its backend is `tallow_disk::File`, so the simulator cuts the power under the real database. Quick repair is on: without it the first command after a crash reads the whole file. |
| Which tokens are derived from their payment's id | All, or only those that need it | Locked ones, those with an order's id, and withdrawals. Deriving all is one path less, but other wallets would no longer restore an uncollected token, and its note is kept only until the input's keyset is archived. |
| A withdrawal | Melt with change (NUT-08), or make an exact token and melt that | The token. A melt has no name, so a restored wallet could withdraw twice for one id with another destination. It costs one more fee. |
| The name of a sale with an order's id | With its amount, or without | Without. We began with the amount, as an invoice's has, and a test of the commands paid one order twice: 21 in the wallet, 22 in its snapshot. |
| A token that names an invoice of which the wallet has no record | The same | With its amount, or a token of 1 would use up the sale. So a sale can have two names, and a wallet that may not know which asks for both. That was not atomic: see [sale-8](bugs/sale-8-one-sale-under-two-names.md). |
| A deposit without an id | A random quote, or one numbered by amount | Numbered. The words and the amount then find a deposit that was paid and not minted. |

## Wrong guesses

- **Looking before the swap is enough.** Two copies that run side by side both see a token unspent, and both build the same swap on the
  same counters, for different orders. The bank answers the second as a retry, so one token paid two orders. The same gave two payees
  one token. Now a named swap on counters counts only once the bank has its name. That is a fourth round trip for a sale, which a flag
  in the bank's answer to a retry could save. For a payment even that was too little: see [token-2](bugs/token-2-one-token-for-two-invoices.md).
- **No search is needed after a rotation.** A snapshot that never swaps in a keyset again never collides there, and its lost self's
  coins would expire. Each keyset gets one walk along its unsigned counters when it stops issuing.
- **A payment need not race its own frozen swap.** Its other inputs could expire meanwhile, so that stayed, as a refresh of one of them.

## What the market found

It now loses wallets at any moment, runs the lost wallet beside its successor for up to 6 s, cuts the power while redb repairs itself, and
gives half of the orders ids. It no longer excuses coins that the words leave behind, and a payee that has forgotten a payment must still say
exactly whether it was paid.

| Seed, in the first runs | Showed | Cause |
|---|---|---|
| 56 | A user held 1 too little | A copy had spent all of a token but a coin worth less than its fee. The bank refused to swap that, and the wallet dropped it. It now keeps it. |
| 13 | Stuck | The user began a rescan again after every crash. It now carries on. |
| 1, 19, 89, 96, 101, 129 | Stuck | The user ran `send` again after every crash, and a commit takes more writes than it did, so each crash left more work for the next. One user made 101 tokens and spent all on fees. The user now settles the earlier payment, as the manual says. A payment takes its payer 76 writes where it took about 50, so a wallet lives for up to 900 writes in place of 600, which is as many payments. |
| 103 | A user held 1 too much | A recovery had pooled the records of a sale whose entry was in no log that survived. Bank and wallets agreed, and the judge, which read only entries, now counts such spends too. |
| 40 | The judge panicked | A token was past its deadline when its swap's answer came, and was taken back before anybody saw it. We took that for right, and excused it. Once the excuse held only in the last tenth of the token's life, seeds 43, 84, 100 and 125 showed [lapse-1](bugs/lapse-1-a-fresh-token-is-taken-back.md). |

Seed 2 took 9.6 s of CPU, against 3.9 s with 0.4.0. The profile is flat, and we have not worked on it.
