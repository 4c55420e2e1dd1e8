# Batches, status queries and real traffic

We had tuned plain swaps, and real payments are locked, name a sale, and bring status queries. `tallow load` now makes those, and `bench/capacity.py` times any build with them.
[Locks](locks-in-batches.md) have their own entry, and [an older measurement](past-measurements.md#commit-4b31276b-against-040) has the table.

## A batch is many requests

`POST /v1/swaps` splits its body, and hands each swap to the code of a single one. So admission, credit, the replay screen, cancelling and failover are written once, and signers know nothing of batches.
The swaps still travel together, since a gateway sends all of one turn in one message.

One-coin payments on 8 cores without AVX-512, in one run of 4 s each:

| | Thousands a second | Gateways, µs | Signers' own threads | Cryptography | All |
|---|--:|--:|--:|--:|--:|
| Single, HTTP/1.1 | 73 | 28.3 | 6.4 | 53.1 | 98.5 |
| Batches of 64, JSON | 105 | 6.7 | 5.7 | 49.8 | 70.8 |
| Batches of 64, binary | 115 | 4.5 | 5.3 | 48.5 | 65.6 |
| The same, if the allocator never gives memory back | 117 | 4.7 | 5.4 | 48.4 | 65.8 |

## Not built: whole batches and blocks

Prototypes that sent a batch to its signer as one operation, and took swaps through the signer in blocks, gained 1.22 and 1.16 on one-coin batches in JSON with IFMA, and blocks nothing on five coins.
The first skipped the replay screen and could not be cancelled, and the second repeated the rules of a spend. A profile of binary batches with IFMA, on a busy machine and without link-time optimisation, shows what is left for them:

| Share of the bank's time | |
|---|--:|
| Cryptography | 39% |
| Stores, sequencers and their disks | 31% |
| The signers' own threads, of which about a fifth is sockets | 17% |
| Gateways, of which about a third is the maps and queues that a whole batch would skip | 13% |

Nothing in the last two rows is over 1.5%. So we estimate that whole batches would save 4% and blocks 6%, on that shape alone, and less without IFMA. That is an estimate, and neither was built.

## Status queries

- **A serial that has a record is a point.** Its key is a hash of its bytes, so only serials without a record need the square root that shows them to be on the curve. For queries about 100 mostly spent coins, the
  computing threads went from 209 µs to 23. Unspent coins gain nothing.
- **Hex needs no escapes.** States and signatures are written by hand, and a test holds them to the JSON library's bytes. With the new HTTP server, that took the gateways from 129 µs to 85.

A query about five coins costs the gateway 26 µs of 61, mostly for HTTP. An unspent coin was still read twice on a busy bank, until queries [waited for the leader first](signer-speed.md).

## What is left

Without IFMA, cryptography is three quarters of a batched or five-coin payment, and signing with its audit is most of that. Nothing outside it can double those rates.

## An earlier table

These were single runs with thin link-time optimisation and no archive. Three runs of release builds, with an archive, did not confirm the gain for plain single swaps. We have not separated the archive's cost from chance.

| Thousands a second, and µs of CPU for each | 0.4.0 | Commit `82147a68` | Of which cryptography | Times 0.4.0's single requests |
|---|--:|--:|--:|--:|
| One-coin | 60, 122 | 73, 99 | 53 | 1.2 |
| In batches of 64 | | 105, 71 | 50 | 1.8 |
| In binary batches of 64 | | 115, 66 | 49 | 1.9 |
| Wallet-shaped | 19.6, 389 | 22.6, 333 | 240 | 1.15 |
| In binary batches of 32 | | 23.1, 331 | 252 | 1.2 |
| Invoices | 8.7, 863 | 10.4, 716 | 463 | 1.2 |
| Stock wallets' locks | 11.6, 631 | 14.3, 524 | 355 | 1.2 |
| Status of 5 coins | 90, 76 | 110, 61 | 8 | 1.2 |
| Status of about 100 coins | 15, 499 | 27, 256 | 23 | 1.8 |
