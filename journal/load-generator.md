# A load generator that is not the bottleneck

## The problem

The bank gets 24 cores and the generator 8, at 300,000 payments a second: 27 µs a payment, system calls included. A real
wallet's curve arithmetic alone takes several times that. And a minute at that rate is 18 million payments, whose
coins must first be got and whose answers must all be checked, so the work around the timed phase sets how many
experiments fit in an hour.

## What we chose

**A blinding factor of zero.** The first plan was one shared factor, so that blinding and unblinding would each be a point
addition. Zero is simpler still: the output is the secret's own point, and the bank's signature on it is the coin. The
bank cannot tell and does the same work. A coin is then a counter and 33 bytes, and the coins of one try fund the next
with no arithmetic.

**Render each request when it is sent.** All cryptography is done first, but the JSON is not kept. A one-coin payment
with its answer takes about 200 bytes in flat arrays, less than half the size of its request's text. The whole process
peaked at 290 bytes a payment.

**Check in two places.** What depends on order (a retry's bytes, a poll after a spend) is checked as the answer arrives.
Proofs and the second look at status wait for the batch, and use the bank's own batch arithmetic. Checking 200,000
payments took 1.3 s on two cores, and funding them 1.9 s. The proofs on funding coins are not verified: spending them does that.

**One pipeline for every mode.** A run builds all its batches, sends them and checks them. A soak sends four seconds' worth
round and round. Due times are drawn lazily, so a stall that exhausts the batches is still charged from when payments were due.

**A timerfd, and not tokio's timer**, whose millisecond steps would be a fifth of the 5 ms that the bank is allowed.

**In a storm, new payments do not queue behind the backlog.** One queue would have been less code. But it would have
charged the bank for a wait that real wallets do not have, and reported the backlog cleared after 10 s where the same
traffic takes 15.

The sustained rate is in `docs/load.md`. We did not build a second HTTP client to compare: parsing replies with
`httparse` was 40 lines, and met the target.

## Wrong guesses

- **That threads should follow the request rate.** A storm of 2,000 payments a second therefore ran on one thread, which
  spent 17 s on 19,000 TLS handshakes while replies waited unread. The report blamed the bank: backlog cleared after 28 s.
  With handshakes spread over all threads it was 7 s, both on a machine that was badly overloaded. The report now gives
  the generator's own processor time and its busiest thread.
- **That more connections can only help.** Asked for 600,000 a second, four cores sent 70,000, where they had sent 257,000
  when asked for 300,000. The default had asked for more connections than the machine had local ports, and each failed
  attempt searched them all. The default is now capped, and that error gets a long pause: 226,000.
- **That the cost of a request is one number.** It is 35 µs at 50,000 a second and 15 µs at saturation, since a thread that
  is behind wakes less often. "Busiest thread 90%" still has room.
- **That a lower priority for a soak's checkers would protect its timing.** On two cores the send delay's p99 is 3.7 ms in a
  soak and 0.2 ms in a run. Niceness 10 made that 3.3, so we took it out again. Take fine latencies from a run.
- **That every request can be answered in the end.** In a soak with 20-second epoch lives, a 14-second outage left 398
  requests whose coins were archived. The bank rightly says "too old to tell" for ever, so these now count as expired.

## What it found

In its first run with retries against cdk-mintd 0.18.3, 8 of 39 identical retries, sent during or just after their
payment, led to "already spent" for a swap that had cleared.

## Phones, merchants and uneven payments

Every figure had been taken on kept connections with equal payments, which hid that the gateway's defences starved honest crowds. A phone is
now a request with a connection of its own, drawn from the same schedule, so every check applies to it. It has an address of its own only on
loopback, where any of 127.0.0.0/8 can be bound. A phone that vanishes keeps a second descriptor of its socket, since closing one silently
needs privileges.

A late request is also sent to a second gateway. Retrying on a time-out alone would have measured our own patience, 10 s, whenever a zone was cut off.
The budget is a tenth of the answers, so an overloaded bank is offered at most a tenth more.

A coin's amount used to follow from its place in a payment. Coins now carry their denomination and wait in a purse, and a payment takes what it
needs from there or has it issued. That also merged the phases of funding and building.

## Its own speed

On four cores of an AMD EPYC virtual machine, over HTTP/1.1 on loopback, against a server on four other cores that gives
a canned reply (`run --duration 5s` or `8s`; ranges are over two or three runs, and the last row is one):

| Offered | Sent | Processor time for a request | Send delay, p99 |
|---|---|---|---|
| 50,000 one-coin a second | all | 34 to 37 µs | 0.2 to 3.9 ms |
| 150,000 | all | 23 to 24 µs | 2.8 to 4.1 ms |
| 300,000 | 257,000 to 281,000 | 14 to 15 µs | saturated |
| 80,000 wallet-shaped | all | 35 µs | 0.7 ms |

So allow one core for 40,000 requests a second. Checking takes about 15 µs of a core for each coin with AVX-512 IFMA and 40 with AVX2,
and a soak does that while it sends. A TLS handshake takes 0.5 ms. A run needs about 300 bytes of memory for each coin.
A five-minute soak at 20,000 a second, through 30 rotations, took 111 MB at first and 126 MB in its last two minutes.
