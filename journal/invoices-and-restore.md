# Invoices that nobody pays, and invoices that repeat

## The problem

An invoice fixes the payee's outputs, so that its payer can [recognise the spend](settling-a-payment.md). Each took NUT-13 counters,
paid or not. After 700 unpaid invoices, a restore by release 0.1.0 found 3 of 5,003 and exited with 0. And since outputs were all that
named an invoice, a restored payee wrote an earlier one again, byte for byte, which its payer took as paid.

## Gaps

Invoices that can be paid independently need different outputs, and a restore must try all of them up to the one that was paid. So no
derivation bounds the search. Something must be signed nearby, either before the invoice or after its payment.

| Option | Why not |
|---|---|
| A larger gap | It only moves the limit, and other wallets stop at 300. |
| A swap now and then, as a stepping stone | It needs coins and a fee for invoices that may never be paid. A new shop has neither. |
| Always random outputs, and a second swap | Every sale costs two swaps and two fees, and the payee gets less than the invoice says. |
| Invoices that fix no outputs | The payer could no longer tell the payee from a thief. |
| **Counters within 200 of a signed one, and random outputs beyond** | Chosen. Only a sale after about 40 unpaid invoices needs the second swap, which brings counters within reach again. |

Swaps of strangers' coins had the same fault in another form. Refused counters were given back only if they were the newest, so many
forged tokens in flight together left a gap. They now have a reach too, of 2,000.

cashu-ts and cdk-cli restore a shop whole after 700 unpaid invoices. Nutshell stops at 50 by default. We did not shrink the reach to
suit it, since a shop with ten open invoices would then pay second fees.

**Gaps that 0.1.0 left** are closed when the folder is upgraded. With only the words, nothing can bound them, so such words get a gap
of 100,000. Deriving outputs in batches made that affordable. Medians on one loaded machine with AVX-512 IFMA, for a bank with one active keyset:

| Restore | 0.1.0 | Now |
|---|--:|--:|
| Gap of 3,000 | 332 ms | 66 ms |
| Gap of 100,000 | 10.4 s, in one run | 0.9 s |

## Repeats

A wallet whose disk was rolled back cannot know it, so only randomness keeps its invoices apart. The outputs have none to spare: they
must be NUT-13. So an invoice has a nonce, and its id covers that.

A new version of the format would have stopped every payer of 0.1.0 from paying an upgraded shop. The nonce is therefore the fragment of
the bank's URL, a field that wallets carry and sign but do not read. Such a payer still names the invoice by its outputs, so the payee
files it under both names. For those payers' sake, a wallet that knows it was restored also keeps its invoices off every counter that
the lost wallet's can have had, unless that was of 0.1.0 and left a longer gap.

## A token that comes twice

The same token must give the same answer, or a rerun after a crash would be unsafe. So the answer stays and the exit status differs.
What counts is whether the user was told, not whether the swap had cleared: another command may have finished it. The mark is written
after the result is printed. A crash between the two gives a second `cleared` with status 0, but the first run had no status at all.
A crash just after the mark gives a 5 with no 0 before it. No order of writes avoids both, and we chose never to ship twice.
