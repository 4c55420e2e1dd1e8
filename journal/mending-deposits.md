# Mending deposits, and cancelling them

## The problem

A deposit is one claim, but its records hash to different ranges, and a recovery that accepts a loss keeps each range up to a
position of its own. With two stores a zone, 60 deposits, and the logs and half the ranges rolled back, release 0.2.0 left about a third
of the deposits unmintable. Sending their reports again did not help, and made things worse.

| What was left | What 0.2.0 did with the same report |
|---|---|
| A note, but not the one output that a mint looks for | 200, and the mint got `unpaid` for ever |
| The payment id, which named no request, but no note | 90001 |
| The item, but neither of those | Recorded it again, so the feed had it twice |

The audit passed throughout, since it allows for lost records. The simulator passed over every answer about a lost spend.

## Money: write nothing again

We first meant to write the missing records again. But the notes and the outputs that are missing are not of equal value, so that claim
does not balance, and the books still count the deposit, so any claim that did balance would count it twice.

No record needs to come back. Any one record of a deposit proves that it was paid, and any one of a mint or a cancellation that it was
closed. So a signer looks up all of them, where it used to look up one. It does that only in a bank that has been recovered, since an
amount has up to 64 records of each kind and anyone can ask about a quote.

A deposit of which nothing is left cannot be told from a new one. If the books counted it, they now count it twice. That overstates
what is owed, and lets nobody mint more.

At first a report that was found needed no leader, like any retry. The simulator then had a zone return that had been down through the
recovery, and answer 200 from the history that was given up, so nothing was mended. A report or a cancellation now begins with a barrier.
A new one needed that barrier anyway.

## The feed: is the item still there?

An item is found by its number, and a report does not know its number. So the hard cases are an item that outlives every other record,
and every other record outliving the item. We compared these on paper.

| Option | Verdict |
|---|---|
| Scan the numbers that the loss touched, at each report | Quadratic. And a deposit that is not among them may be older or may be lost, so it must scan the whole feed. |
| Each signer indexes the feed in memory after a loss | The whole feed again, at every start, for ever. |
| A sweep after the recovery writes an index | Exact even for the records of 0.2.0. But deposits wait for a pass over the whole feed, and the ledger needs a cursor. |
| The payment's record holds the number, and a page hides an item that it does not name | An item that a reader has seen after the recovery would then vanish, and come back under another number. |
| **The item, the payment id and the request share one slot** | Chosen |

A recovery keeps a slot up to one position, so it keeps or loses the three together. The payment's record became a note, which has a
spend id, so it recognises its own report. The request's record stops a second payment from being listed when the notes are gone. No
record, claim or ledger has a new layout: the feed's totals even tell where the old keys end, as the coins that have no note.

The price is that the feed cannot be spread over ranges, and that the engine cannot cut a merge of it. With several slots, chosen by
number, two reports of one payment would write different keys, and the leader would not see them conflict.

We ran `crates/tallow/examples/deposits.rs` to 100,000 deposits, three times on each release in turn, on 8 cores of a machine that other work
kept busy. The last run of this release came 20 minutes later, when it was busier still. We have not measured a longer feed.

| Release | Recorded a second | Page of 1,000, median ms |
|---|---|---|
| 0.2.0 | 2,195, 2,238, 1,893 | 21.3, 19.5, 22.5 |
| This one | 2,194, 2,034, 1,923 | 17.0, 24.3, 40.9 |

What is left:

- If a range is taken from a store that had followed a fork, its items can have numbers that the books then skip. A store that was
  halfway through copying the slot can also hold part of a listing.

## The items of 0.2.0

They keep their scattered keys, and at first we left them unmended: one could stay unlisted, be listed twice, or get 90001. But each item
holds its request and its payment id, so the data does tell, at the price of a pass over the items. We had rejected that pass for the
whole feed, which grows for ever. The old part does not grow, and only a recovery can change it.

| Option | Verdict |
|---|---|
| Give each old item a listing, once, at the upgrade | A later loss can take the item and leave the listing, which is the same fault again. |
| Index only the items whose other records are gone | It cannot notice an item that is itself gone. |
| **Each signer reads them into memory once in a generation, if a loss has ever been accepted** | Chosen. Nothing stored changes. |

The old record of a payment id is then ignored, so the item stands or falls alone, as a new listing does. That also deleted a guess, which had
paired a payment with a request whose notes were lost. A mint does not consult the index, so a report whose item alone is left books its money
again. Reports are read before their signature is checked, so only one task reads at a time, and a retry carries on where it stopped.

With 100,000 deposits of 0.2.0, on a busy machine, the first report after a restart took 1.5, 1.8 and 1.7 s, and each signer grew by 12 MB.

## Cancelling

A bank that 0.1.0 created must take any 64 digits, so a typo strands a payment there. Other banks now demand the checksum. The genesis
tells them apart: that of version 1 has no last id, and converting it keeps it so. A request that 0.2.0 has already booked keeps its answers.

A cancellation spends the same coins in the books as a mint would, so the leader's check on keys makes them exclude each other.

| Question | Options | Chosen |
|---|---|---|
| Where the value goes | With no outputs it would count as a fee. A new total would change the ledger's layout. | Outputs in an epoch of their own, which the audit recounts like any other |
| The feed | A new kind of item, or a flag, changes what is signed and breaks today's readers. | No change |
| The payment id | Freeing it needs a record to be unwritten, and would turn a late retry of the first report into a new deposit. | It stays used |
| No deposit yet | We built a refusal first. But a second copy of the same order could meet the deposit later, so it would not be final. | 503, and the order expires |
| The quote's state | `UNPAID` goes back on an answer, and a new state breaks stock wallets. | `ISSUED`, with a flag |

## Raising a loss, and what it does not cover

The accepted amount is a limit on overdrafts, and `--help` called it what the bank bears. After an unknown loss the books have forgotten
the lost spends too, so a melt that was paid out can be made again with no overdraft: 300 left a bank that had issued 200, and no total
showed it. Only the core system knows those amounts. So the loss now records where the books' payout numbers ended, and every report
names the numbers after that. It is in the recovery's entry, and not worked out while applying it, because sequencers that replay an old
entry from different checkpoints would then disagree.

On a running bank the amount is the sum to reach over all losses. An increment is not safe to repeat. An amount for the latest loss is not
either, since an interrupted recovery splits one grant over two entries. A bank that has had no loss ignores the option, because the same
limit stops forged coins and operators do run `recover` needlessly. The exception is a leader that has just refused an overdraft: that is
how a loss shows which no recovery noticed.

## What checks it

The disasters that we had seldom tore a deposit: one broken rule took 247 seeds, and another was not found in several minutes. So
`short-range` rolls back every replica of one range, and finds each of the five rules for mending within 85 seeds.

A test of the signer loses every subset of a deposit's slots in turn. The simulator's core system and that of `tallow chaos` race
cancellations against mints, and send every report again after a loss. The simulator had allowed a deposit's records to be written twice,
and no longer does. [The table of broken rules](../crates/checks/sim/mutants/README.md) has one for each rule above.

## A barrier that came too early

Making every report begin with a barrier had a cost that three runs in 60,000 showed. A signer refuses for a wrong key only after a
barrier and a second reading, and it took the first barrier for that one. So a report could read "absent", its twin commit, the key be
replaced, and the report get a 403 though it was recorded. A refusal now always takes a barrier of its own, after its grounds were seen.
