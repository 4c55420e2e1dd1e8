# The wallet's core under a merchant server

## The problem

A server is to take 5,000 sales a second over 1,000 shops on four cores, and 2,000 for one shop. That allows 800 µs of CPU for a sale, and 500 µs of the one thread that takes a shop's turns.
The core made four requests for each sale, checked every signature alone on that thread, and had each shop ask for the keysets and the time.

## Where it stood

**Both rates were missed.** [The next entry](merchant-speed.md) goes on from here. These are three runs each, in turn, on four cores of an AMD EPYC without AVX-512 IFMA, built with `--profile fast`.

| | With batches (fc8a6deb) | And the log, serials and one mark (7559b569) |
|---|--:|--:|
| The core alone, one thread, 100 in flight, one shop (`examples/sales.rs`) | 530 to 587 a second | 867 to 951 |
| The same, 1,000 shops | 512 to 536 | 807 to 883 |
| That thread's CPU for a sale | About 2 ms | 0.92 to 1.06 ms |
| The whole server, 1,000 shops, offered 4,000 (`benches/sales.rs`) | | 1,952 to 2,051 |
| The same, one shop, offered 1,500 | | 866 to 943 |

The server was overloaded in those runs, so they say nothing of its p99 within its capacity. Its peak memory was 1 GB.

## What was changed

No change was timed by itself. The shares are of the turn's thread, from profiles on a busy machine with IFMA.

| Change | Before | After |
|---|---|---|
| Look-ups, names and swaps of all shops travel in batches, which unblind in bulk on the sender's thread | 4 requests for a sale | 3 round trips, each shared |
| An offer does not check its token's proofs. The bank is about to, and a forger would leave them out. | About 1 ms, by an earlier trial | None |
| A plain token was marked twice, once only to measure its swap | 42% | 19% |
| Serials are hashed together | 17% or more | 9%, before a token's digest was also kept |
| A turn commits as one log entry, and rows reach their places in laps | 22% of 2 ms | 17% of 1 ms |

What is left is flat: the mark and its key 24%, commits 17%, reading and writing rows 16%, blinding 8%. The library randomises its context after each use of a secret, which is over a third of the first.
Next we would mark and blind on the senders' threads, since neither result need be saved, and in bulk.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| The look before a swap, and the names after it | Drop either | Both stay. The bank answers an exact repeat whatever its names, so without them two copies could credit one token to two orders. |
| Where recent rows wait | A second file, or rows of the same database | The same database. A copy of the one file is then still whole, and so is a snapshot. A server has since got the second file. |
| Refunds after a restore | Trust the shop's records, or number them at the bank | Numbered. Each refund's swap has its number as a second name, so a copy that has forgotten one cannot make the next. |
| Stock wallets that underpay the fee | Refuse them, let the shop bear it, or ask for more | Ask for more. At 0.7 for a coin, cdk-cli sent 23 for a price of 21, which bought 20, and Nutshell was refused too. Bearing it would let every payer underpay. The request adds the fee of one coin for each bit of the price, and one more. A tag has the price, which our wallet pays. |
| An expiry that a restored shop does not know | | At first it did not bind that shop. That was [revive-1](bugs/revive-1-an-expired-order-opens-again.md), and the caller now gives the date. |

## Scans

Twenty seeds of the market, all with the slowest bank and short-lived keysets, for each way. Each way moves the seeds, so the figures are rough.

| Walks | Quarter-seconds that wallets spent scanning after the faults |
|---|--:|
| One at a time | 1,059, and one seed Stuck |
| Four. One that has failed twice waits until it is first. | 514 |
| The same, but an answer wakes one, and nothing is halved while another is out | 811 |
| Four. A large answer wakes one, and only a second failure in a row halves the size. | 355 |

We chose the last. With the second, seed 90 was Stuck in a scan at such a bank.
