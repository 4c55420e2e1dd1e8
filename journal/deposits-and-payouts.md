# Deposits and payouts

## The problem

Cashu's mint and melt are stateful in other mints: a quote table, a pending state, and a recovery path for each. The design
allows none of that, and adds two duties. A paid deposit is owed until it is minted, and a payout until the treasury
acknowledges it, whatever expires or is trimmed meanwhile.

## Quotes

| Option | Verdict |
|---|---|
| A record for each quote | Anyone could fill the log and the disks for free, and a quote would cost a commit |
| An id with a MAC | Works, but protects nothing: a made-up quote is worthless until the treasury signs for its deposit |
| **An id that spells out its terms** | Chosen. The bank stores nothing until money moves |

The id is not a UUID, as NUT-04 suggests it should be. cashu-ts treats it as opaque.

## Where deposits live

| Option | Verdict |
|---|---|
| In the ledger that sequencers keep in memory | "Already minted" must be remembered for ever, so it grows without bound |
| A new kind of record with a 64-bit amount | Touches the file format, the feed, the audit and the leader's checks |
| **Existing records, in an epoch that never expires** | Chosen |

An amount is written as one record for each of its powers of two. A deposit is then a note swapped for outputs in epoch 0,
a mint spends those, and a melt's outputs are in epoch 0. All four kinds of spend have the
same retry rule and the same audit, and the store needed no new format. The overdraft check covers minting too, once
payouts are set aside from what epoch 0 may spend. The cost is about ten records for a six-digit amount where one would do,
on the rarest operation that the bank has.

## The payout feed

We first tried to keep the feed in the stores too, under keys hashed from the payout's number, so that it could be read from
any point for ever. Someone has to choose the number. If signers do, every concurrent melt races for the same key and one
wins each commit. If the leader does, it must rewrite claims, and the record needs a kind with no value. Neither was built for
payouts; the [deposit feed](deposit-feed.md) later took the second way.

The feed is instead a queue in the ledger: applying a claim numbers its payout, and snapshots carry the queue. It is bounded
at 10,000 unacknowledged payouts, about 2 MB, because the ledger travels in one message. What we gave up is reading behind the
last acknowledgement.

## Two things that the specification would have had us get wrong

- **20001, "quote not paid", is not final.** A wallet that gets it may drop its outputs while an earlier copy of the same
  request is still in flight, and that copy commits once the deposit lands. So an early mint gets a 503.
- **An idempotent deposit call hides a second payment.** If a customer pays one request twice, the second report looks like
  a retry and the money vanishes. The core system's own payment id is therefore part of the spend id: the same id is a
  retry, and another is refused.

## What a later reading found

We had signed every call to the bank, and nothing that came back. A gateway is the role that we trust least, yet it could
answer the core system with payouts of its own, to any destination and for any amount. No test could have noticed, since no
gateway in a test lies. Reading the table of what a thief gets beside the feed's code showed it. A signer now signs each page
with the receipt key. The signature covers the query's `after`, so an old page cannot be replayed to hide a payout. The
treasury used to ask a gateway for that key, and now has it in its own folder.

Refusals are still unsigned. A gateway could tell the core system to return a deposit that was recorded, so the manual has
it check its own records first.
