# Marks: a sale says which invoice it collects

An invoice named its outputs so that its payer could recognise the payee's spend. That one device was asked to do three jobs, and five bugs came of it.

| Job | It failed when | Bug |
|---|---|---|
| Tell the payer who has the coins | The outputs' keyset stopped issuing | [wallet-known-15](bugs/wallet-known-15-payee-or-thief.md) |
| Tell a copy of the shop which invoice a token paid | The same, or two invoices had the same outputs | [clients-4](bugs/clients-4-a-restored-shop-and-its-invoices.md), [wallet-known-8](bugs/wallet-known-8-a-rollback-calls-an-invoice-paid.md) |
| Have the bank refuse a second token | The same | clients-4 |

It also fixed the outputs before anybody had paid, and only finitely many of those can be where the words look ([wallet-known-4](bugs/wallet-known-4-a-sale-that-the-words-miss.md), [wallet-21](bugs/wallet-21-nutshell-restores-a-part.md)).

## What was built

An invoice has a key, derived from the seed, its id and its amount. The payee signs its swap's spend id with that key, and puts the signature and the digest of its outputs in one input's witness.
The bank keeps a witness of that form for a plain coin. So the receipt does the first two jobs whatever the outputs are, and an invoice that is out of reach names none.

The signature covers the spend id and not only the coins, so that whoever sees a swap in flight cannot move its mark to other outputs.

## Choices

**Invoices within reach still name outputs.** The first design dropped them all, which would also have left no gaps for Nutshell to trip on. But the third job has no other exact solution. A copy that finds
new coins cannot tell which invoice bought them: restore links no output to its inputs. One small output that belongs to the invoice alone would do, but it is one that the words cannot find, and for
an invoice of 1 it is the whole sale. So the bank guards the usual sale, and a copy falls back on caution only for the rest: see clients-4. Payers of 0.3.0 also go on recognising the usual sale.

**Every sale of plain coins is marked,** not only those on other outputs. Otherwise wallet-known-8 stays, and the rare path would be the untested one.

**The key is in the fragment of the invoice's URL.** A new version letter would have stopped every payer of 0.3.0. Bytes after the checksum can be cut off unnoticed. A hash of the key as the nonce would not
tell a payer whether its payee marks at all. The fragment is under the checksum and a lock's signature, and travels in evidence.

**The bank says `"marks": true`.** A wallet that is newer than its bank would otherwise have its marks dropped, and its payers would blame a thief.

**A mark has the form of NUT-14's witness,** a preimage and a signature, which stock wallets already parse in a status.

## Cost

A sale's swap is about 250 bytes longer, and so are its log entry and one record. The payee makes one signature, and the payer checks one. An invoice is 95 characters longer. The bank can tell a sale by
invoice from another swap; the key is used once and is not sent. A proxy that strips the witness makes a sale on other outputs look like a theft, and takes no money.
