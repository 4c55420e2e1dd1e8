# An invoice is paid once, whichever copy is asked

After [marks](marks.md), each rule for one more kind of backup broke another kind. Whether a token might pay was decided in five places, at different moments, and the answer was saved in the deal.

Since then the bank [records each sale](recorded-sales.md), and the third rule holds only for invoices of 0.3.0.

## The rule

1. **Every copy collects on the invoice's own outputs for as long as the bank can sign them.** Then the bank decides, whatever the folder knows. An invoice leaves them only when its keyset has stopped issuing, or
   when some are signed, and then the bank refuses them to every other copy too.
2. **Any other sale goes on counters in a row,** which is the trace that a copy's scan finds.
3. **Such a sale gives 0 only if no trace can be its invoice's.** `wallet/selling.rs` works that out afresh before each step, the last included. While it cannot tell, a fresh token waits. A stale one is swapped, and its verdict waits.

A saved `is_late`, a second test in the handler of a refusal, the stripping of outputs and `keep_in_doubt` are gone.

## What we could not have

We wanted the bank to decide every sale, by something in the swap that depends on the seed and the invoice alone. That would have deleted the strays, and ended [sale-1](bugs/sale-1-a-snapshot-is-paid-twice.md). None was built.

| That thing could be | Why not |
|---|---|
| One of the sale's coins | The words do not find it, so it needs a second swap and a fee. That is [wallet-known-4](bugs/wallet-known-4-a-sale-that-the-words-miss.md) again, for the whole of a sale of 1. Outputs are also filed by keyset, so it would not hold across a rotation. |
| An input | The payer makes the inputs, and may have a stock wallet. |
| A record without value, such as the mark's key | This is exact. But it is a new kind of record, unique across epochs, for the signer, the leader, the stores, the audit and `recover`. Sales that 0.3.0 made would still need the strays. |

## Random histories

`crates/clients/wallet/tests/wallet/histories.rs` was written before the fix. A history has 40 steps: invoices, crowds of unpaid ones, fresh and stale tokens from several payers, five kinds of line, take-backs, other trade, rotations, and returns to
any earlier backup, in the folder's place or over it, to a snapshot with `rescan`, or to the words. No invoice may give 0 twice, the folder and the words must hold exactly what was taken, and a shop that was never copied must sell each paid invoice.

On the old code it failed at its 9th history of backups, with [copy-5](bugs/copy-5-an-older-backup-makes-a-sale-new.md), which no tester had found, and at its 18th with words. The new code passed 3,000, and CI plays 60. They had no fees, no freezes, no expiry and no snapshot without `rescan`.

A third of them now have a fee, and stale coins are frozen and thawed. Snapshots without `rescan` showed sale-1. They still have no expiry and few counters, and had no folder of an earlier release.
That is where a tester then found [stall-1](bugs/stall-1-an-upgraded-shop-sells-on-random-outputs.md) to [stall-6](bugs/stall-6-another-branch-hides-a-sale.md). A folder of 0.1.0 has been added since.
