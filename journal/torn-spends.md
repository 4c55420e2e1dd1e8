# Torn spends

A loss in some ranges leaves part of a spend's records. Up to 0.5.0 a retry was answered on one of them and wrote nothing, so other inputs stayed unspent (relic-19). Release 0.6.0 had a retry write what it could.
That bred five bugs, each a retry that wrote half of a melt: [shim-1 and shim-2](bugs/shim-1-a-retry-restores-half-of-a-melt.md), and [ledger-1, ledger-2 and ledger-5](bugs/ledger-1-a-retry-mends-half-of-a-melt.md).

## The rule

**A retry writes all that is missing in one repair claim, or nothing.** What is left of the spend decides how it is checked.

| What is left | The request is | The leader checks |
|---|---|---|
| A record with the spend id: an input, a tab or an allotment | A retry. Its signatures are not checked, so it writes only what the spend id or a record fixes. | Only that no keyset is frozen or archived |
| Only outputs with its [tag](#tags) | Verified as new, and its claim leaves those outputs out | All that it checks of a new claim |
| Nothing | New | The same |

A proven retry of a melt has four cases.

| Its payout | And | The retry |
|---|---|---|
| Is on file | | Writes the rest |
| Is lost | Every input is its own or free | Writes the rest, and files the payout as doubtful |
| Is lost | A rival holds an input | Gets 11001, and writes nothing. A 200 would make the wallet drop its other freed coins. |
| Was paid for again by other coins, or is of a quote of 0.5.0 and has no tab | | Gets 200, and writes nothing. It would take coins for a payout that it cannot file. |

## A quote whose payout is lost

A question about a quote names no coins. If only the quote's outputs in the books are left, the bank cannot tell whether the melt's coins are on record.

| The quote is | If its coins were freed | If they are on record |
|---|---|---|
| `PAID` while any record of it is left, and refuses other coins | A wallet that asks, and does not retry, drops good coins and gets no payout. | It has paid once, for no payout. |
| `UNPAID`, and any valid melt completes it. **Chosen.** | The wallet pays once, with either set of coins, and gets its payout. | With other coins it pays twice, for one payout. |

The first was the plan, and was built first. The script of ledger-1 then stopped at its own check that such a quote is unpaid, which made us look again. The two lose the same in the last column, and only the first loses in the other.
It also says that the bank owes a payout which is in no list, and that was relic-21. A retry of the first melt loses nothing under either.

A quote still has one payout, since every melt writes the same two tabs. After other coins have completed it, the first melt's retry writes nothing. It gets its first answer if one of its coins is on record, and otherwise 20006.

Outputs with no tag do make a quote paid. They may be release 0.5.0's, whose payout is on file with no tab.

## The change

A melt's spend id fixes its blanks, but not their order. So a retry cannot work the change out, and needs the melt's *allotment*. In 0.6.0 that was one record, in any slot, with a copy in each tab.

| If the allotment is lost | Verdict |
|---|---|
| Give no change | That was ledger-2: the retry took a freed coin of 1,024 and gave nothing for it. |
| Allot the change again, by the request | An honest retry gets it right. But one with the blanks in another order gets a second change, for coins that no loss has freed. |
| Write nothing | Safe, but the customer loses a payout whose coins are all on record. |
| Keep a copy in the slot of each input, so that it is never lost alone | **Chosen.** A loss takes a slot's records together. The one record is no longer written, so "only the allotment is left" cannot arise, and that was the cause of shim-1, shim-2 and ledger-1. |

A melt of 0.6.0 can still lose its allotment. If one of its coins is then free, the retry writes nothing. If none is, it files the payout, and restore gives what is left of the change.

## Tags

An output's record did not name its spend. So a swap of which only outputs were left got 11003 for its own outputs. Each output now keeps the first four bytes of its spend id.

A client can search for a spend with any four bytes, so a tag proves nothing. It only stops an output from being in the way, in a bank that has been recovered, and at the amount on record. A forger of a tag pays for that output a second time.

| Where the tag goes | Verdict |
|---|---|
| The whole spend id, as a proof | 32 bytes on a row of 18 |
| In the claim | The log is the leader's tightest link, and the claim has the spend id already. |
| In the output's witness, by whoever turns a claim into records | **Chosen.** Blocks have room for witnesses, and the log does not grow. |

A first plan tagged every claim. But nodes replay old entries from different checkpoints, so after an upgrade the replicas would have differed. A batch of claims now has a new first byte, and old batches give no tags.

Chunks, which stores copy to each other and to the archive, gave each witness eight bytes of row number and length. With tags, a store copied 132,425 bytes for 103,600 of rows that it had missed, and two tests of catching up failed.
Witnesses of one length now go without those.

## The books

Release 0.6.0 wrote each lost input with a *filler*: an output of the same value that nobody could use, so that no balance moved. That assumed that the books counted the spend, which is false of a pooled one (stitch-3, shim-3).
A repair claim now only moves the books' drift.

The spend id does not say whether an input was a coin or a treasury note. A lost input comes back as a note if the retry shows no valid coin for it, and the spend has a note on record. Otherwise it is a coin.

## Costs

- A tag takes 4.4 bytes on disk, by arithmetic: 6% of a one-coin payment's 69. It takes 4 in the feed to stores and in a chunk, and a store makes one more allocation for each output.
- In a bank that has been recovered, each retry takes one more read, and needs the range of each of its records. If one is missing it needs the leader, and waits out a freeze.
- A melt with change or locks writes one allotment for each input, where it wrote one in all.

## Limits

- [What is left of relic-19 and kb-22](bugs/relic-19-after-loss-in-one-range-retry.md): untagged outputs, and lost names of sales.
- A rewritten coin has no witness, since a retry's is not checked.
- `doubtful_payouts` counts numbers, so it can count a refiled payout twice. The list has it once.
