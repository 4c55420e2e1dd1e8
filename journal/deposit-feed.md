# The deposit feed, and what a core system is told

## The problem

With release 0.1.0 the books always balanced, and yet a bank that followed the manual could lose money in four ways. We
reproduced each against that release:

| Steps | Got |
|---|---|
| Report a deposit with a key that has been replaced | "Refused for good", so the payment is returned. The new key then records the same deposit. |
| Report one payment for three requests | Three deposits |
| Report a request with one wrong digit | A deposit that nobody can mint |
| Reconcile | Nothing lists deposits. |

## Who gives the number

Deposits are kept for ever, so they cannot sit in the ledger as [payouts](deposits-and-payouts.md) do. They must be in the stores,
under a key that follows from the number. We compared four ways on paper, and built the last.

| Option | Verdict |
|---|---|
| The signer reads the count and claims the next key | Concurrent deposits race for one key, and one wins each commit. That is a few hundred a second at best, with retries that grow as the square of the load. |
| Each replica numbers deposits as it applies them | The feed to stores deals out old entries without their ledger. Sequencers also replay from different checkpoints, so they would count the deposits of 0.1.0 differently. |
| The leader numbers them, with a new counter and a new kind of record | Changes the ledger, the claim, the run files and the audit, and each way to rebuild a bank must carry the counter. |
| **The leader numbers them, as ordinary records in a reserved epoch** | Chosen |

A deposit writes a coin of one unit, whose witness is the item, and an output of one unit, keyed by the payment id. The two balance,
so the rule that a claim creates no value is untouched, and the epoch's total *is* the count. No record or claim has a new format. The audit
already recounts totals against records, so it now proves that the feed has no hole. The number is in the log entry, so replay,
copying and recovery cannot change it, and the claims of 0.1.0 simply have no such writes. The price is that these totals are not
money, and any sum over all epochs must know that. The simulator's judge had one such sum.

A recovery that has lost the end of the log cannot know how far the feed had got, so it must skip numbers. We first listed lost numbers
one by one, which a skip of a billion would have made unreadable. The ledger now holds each skip, and a page reports it as one gap.

Measured with `crates/tallow/examples/deposits.rs` on a `tallow dev` bank, once, on 32 cores that other work kept busy:

| Deposits so far | Recorded a second, by 100 threads | Page of 1,000, median ms | Empty page, median ms |
|--:|--:|--:|--:|
| 10,000 | 2,776 | 6.8 | 0.8 |
| 100,000 | 3,799 | 13.5 | 1.5 |
| 1,000,000 | 3,859 | 13.6 | 1.1 |

Neither cost grew over the last tenfold. We did not look into the step before it; the files were in the page cache throughout.

## Only one answer sends money back

The second fault had a relative. If a payment has funded one request and is reported for another that is already paid, both "paid by
another" and "payment reused" are true. The first would have the core system return money that was credited, so reuse is judged
first. For that, "this payment has funded nothing" must be read at a position that the leader confirmed. A deposit therefore has
a task of its own, built like a status query, instead of sharing the swap's. It costs one barrier for each deposit.

Both refusals now wait for the signature to be checked. Otherwise a replaced key would still get a verdict, and anyone could ask which
payment ids exist. A retry is answered before that check, as it always was.

| Bad credentials as | Verdict |
|---|---|
| 400 with 20008, and a note in the manual | Every program written for "a 400 is final" stays wrong. |
| 503 | Safe, but it looks like an outage, and nobody mends the key. |
| **403, still with 20008** | Chosen. Programs that look at the status retry, and those that look at the code see what they saw before. |

An acknowledgement past the end of the payout feed is not final either, but stays a 400. A client that retried it would one day
acknowledge payouts that it had never read.

## A checksum that old core systems can carry

| Option | Verdict |
|---|---|
| A new prefix, with bech32m | Shorter, and its detection is proven. But a core system signs the amount and hash that it parses from the request, so every one would have to change before its bank could upgrade. |
| A checksum after the old form | Breaks the same parsers, and a reference cut short would read as an old request. |
| **A marker and a checksum inside the 32 bytes** | Chosen. The form does not change. |

Old requests have no checksum and must still work, so a typo in the marker must not make a new request look old. The marker has 16
digits, of which any 12 are enough. So four wrong digits anywhere are caught, but for the checksum's one chance in 2^32. A digit dropped
inside the marker together with one added after it is not. The quote's hash is cut to 160 bits, which is ample against a second
preimage, and a collision gains nothing since a request is minted once.

We considered ignoring dashes as well as spaces, and did not: one digit too many in the hash would then move a digit into the amount.

## A melt quote without an amount

`cdk` sends no amount for a custom method. Taking it from the melt's inputs would pay out whatever a wallet had overpaid in the hope
of change. So the request names it, behind a prefix that no account number has. A small program on `cdk` 0.18.3 then made five payouts
of five. At a fee of 100 ppk it made all four that it could afford, but at 1,000 ppk only one of five: it sizes its inputs by an estimate of
their fee, and counts on change for the rest. Its inputs stay unspent then, though it has paid for the swap before. Change (NUT-08) would mend that.

## What checks it

The simulator and `tallow chaos` both report payments for several requests in a race, and follow the feed through faults. Each of four
broken rules was caught within 35 seeds ([the table](../crates/checks/sim/mutants/README.md)). A bank written by 0.1.0, whose sequencers have checkpoints
at different positions, is kept as a fixture.
