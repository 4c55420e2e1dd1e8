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
forged tokens in flight together left a gap. We first gave them a reach of 2,000, which our own restore crosses and no other does. It
needed no forger: 32 locked payments that were settled early and then collected left 320 counters unsigned. With 42, cdk-cli restored 42
of 1,042. The recipe stops after three empty batches of 100, so 299 is the longest gap that it crosses wherever the batches begin.

| Option | Why not |
|---|---|
| Give a settle no counters until its lock opens | It mends that case only. Forged tokens and payments in flight leave the same gap. |
| One reach for everything, and random outputs beyond | The swap that moves random coins to counters needs counters itself, and words would not restore an uncollected token. |
| **Three reaches: 200 for invoices, 264 for swaps that another may win, and a start within 299 for the wallet's own** | Chosen. The wallet's own swaps wait instead of going random. Each is soon signed or refused, so they never wait for a stranger. |

A refused swap's counters are remembered, and come back once all later ones have. A folder of 0.2.0 gets back every unsigned counter
beyond the invoices' reach when it is opened. A gap that it has already signed beyond stays: the folder does not say which of the counters
in it belong to open invoices. No counter that a payee has seen is ever given back, since a token is shown only once it is signed and
[locked coins use none](leaked-counters.md).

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

Release 0.2.0 hid the nonce in the fragment of the bank's URL and filed each invoice under two names, so that payers of 0.1.0 could still
pay. That was code for old programs, and is gone: version B of the format has a field for it. Invoices of version A, and the files of
names that are already there, are still read. A wallet that knows it was restored still keeps its invoices off every counter that the
lost wallet's can have had. We had kept that for the old payers, and nearly deleted it with them. But a payer who holds two invoices with
the same outputs can show one payment as evidence for both.

## An invoice whose keyset has stopped issuing

The payee used to be refused, so that no payment ever went by a spend that its invoice does not name. After `rotate seed` that hit every
open invoice at once, and a locked payment then belonged to nobody for up to a week.

| Option | Why not |
|---|---|
| Refuse `pay` once the keyset is inactive | It does nothing for tokens that are out, and refuses an invoice that was written a second before an ordinary rotation. |
| Put the blinded outputs in the invoice, so that the payer can work out the spend under any keyset | Whoever sees the invoice can have them signed first. Spare random ones avoid that, but cost a second fee and 33 bytes a coin, and the payer's answer would depend on its list of keysets being fresh. |
| **The payee collects with new outputs, once the bank has refused the invoice's** | Chosen. |

The price is that the payer of an unlocked invoice then learns only that another spend has the coins. `settle` says why that may be the
payee. A lock still proves it. The bank can no longer hold an invoice to one payment either, so the wallet lets one token at a time take
this path, and none after one has cleared.

## A token that comes twice

The same token must give the same answer, or a rerun after a crash would be unsafe. So the answer stays and the exit status differs.
What counts is whether the user was told, not whether the swap had cleared: another command may have finished it. The mark is written
after the result is printed. A crash between the two gives a second `cleared` with status 0, but the first run had no status at all.
A crash just after the mark gives a 5 with no 0 before it. No order of writes avoids both, and we chose never to ship twice.
