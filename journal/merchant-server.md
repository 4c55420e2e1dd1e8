# The merchant server

## The problem

A shop could take about 20 sales a second, by starting `tallow wallet receive` for each. It had no order ids over HTTP, no webhook and no refund, and no stock
wallet could read its invoices. [The wallet's core](wallet-core.md) was rewritten to carry a server. This is what was put around it.

## Decisions

**A few wallets, each on one thread.** The core is one database and one thread, and four cores need more. A wallet for each shop would sync once for each sale of a
small shop, and a thousand of them would hold a thousand caches. So the shops of a bank are dealt to four partitions. A request sends its partition a closure, which runs in
the next turn, and a second closure that reads the result after the commit. No reply can therefore show what is not on disk. The cost is that one shop never gets more than one core.

**Every new order is looked up at the bank.** A server that runs from a disk's snapshot cannot know that. If the shop writes an order again that the lost server was paid for,
only the bank can say so. Asking only when the copy stamp is broken would save a round trip, and answer "open" after a snapshot. The look-ups travel in batches, and
the call waits a second at most, so a shop can write orders while the bank is away. At first it then said plain `open`, and the trial of 100,000 sales found paid orders that were called so after a restore.
An order whose look-up is unanswered is now `pending`.

**202 for "not known yet".** A stock wallet shows any 5xx as a failed payment, and its owner pays again. The price is that a shop must tell 200 from 202, or read `state`.

**The teller has no wallet.** The first design minted a deposit into the shop's purse and sent a token from there. That pays the fee twice, stores a row for each stranger, and gives the public
port a way to spend a shop's coins. Instead the quote and the outputs are derived from a ticket in the page's link, and the mint goes straight into the customer's token. A payout
melts the customer's own coins. The bank's repeatable answers are the only memory. The cost is that a customer who loses the link must ask the bank to cancel the deposit.

**Commands go through a socket in the folder.** Adding a shop or taking a backup must not stop the others. An operator's key on the shops' port would have been one more secret.
For the same reason a shop's key cannot set its webhook: any shop could otherwise aim the server at its own network.

**A webhook is a page of the feed.** One request for each event, in order, would cap a shop at one sale for each round trip to its receiver.

**axum, and not the gateway's front end.** That is built around the gateway's own messages and its credit. Here a link carries a tag, so junk without one is refused before it reaches a wallet,
and little else is needed.

## The public port: two wrong guesses

Behind a proxy every payer has one address, so limits go by order. A forged token can only be refused by the bank, so an order that has had a refusal is a suspect.

1. Suspects first shared four places, each held until the bank had answered. The trial of 100,000 sales failed twice by that: after a restore, hundreds of honest orders had been refused once as unknown, and behind a lossy link
   32 payers waited for over two minutes. The first failure was put down to the restored shop's scan, wrongly: in the second, every payer that starved was on the public port. Places are now left by the clock.
2. A full port first closed the oldest connection that had shown no link. Any customer has a link, and could fill the port with trusted connections, after which honest newcomers displaced each other before they
   had spoken. It now closes one of whichever kind is more numerous. This was found by reading.

## The trial

    cargo test --profile fast -p tallow --test merchant -- --ignored --nocapture 100_000

It has 100 shops and 1,000 payers. Three messages in ten to and from the bank are lost, late or repeated. Tokens are replayed, raced by rivals and taken back by their payers. The server is killed 24 times,
and starts from a backup after six of them. Every order, feed and balance is then held to what the payers were told and to the bank, which must pay out all of it. It has no seed.
From run 5 on, one or two zones are also cut off every few seconds, and one sale in twenty gets a refund, and a second that must be refused.

| Run | Outcome |
|---|---|
| 1, 2 | Payers starved in the slow lane |
| 3 | Paid orders were called `open` after a restore |
| 4, at 8360bef7 | Passed, with 136 faults in the bank and 85,501 orders paid |
| 5, just before 3a7610e0 | Passed, with 174 faults, 74 partitions and 85,994 orders paid |

A version of 1,000 sales runs with the other tests. It showed neither fault.

## Not done

- [Its rate](merchant-speed.md) misses the target. Its millionth sale and the cdk library's rate were not measured.
- Forgeries still reach the bank, 160 a second at most from suspects, as many from the teller, and one more for each order that a stranger can make. Its gateways count them against the server's address,
  so while the bank is overloaded, a server with more forgeries than sales waits in the slow lane there. This was not measured.
- Shops are dealt to partitions by number and not by size, and never move.
- Nothing is ever deleted but refused tokens.
