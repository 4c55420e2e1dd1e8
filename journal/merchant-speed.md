# The merchant's speed

## The problem

A server on four cores [took 2,000 sales a second](wallet-core-for-a-server.md) over 1,000 shops and 900 for one, against targets of 5,000 and 2,000.
The first target allows 800 µs of CPU for a sale. With AVX2, its arithmetic is about 230 µs in full batches: five proofs, five unblindings, five blindings, fifteen hashes and a mark.
Allowing 120 µs for sockets and the disk, we estimate the roofline at 11,000 a second.

## Result

**Both rates are still missed, and so is the p99 of 50 ms.** These are `benches/sales.rs` on four cores of an AMD EPYC with AVX2, built with `--profile fast`, old and new in turn.
Other tenants took much of the host in the first two pairs. The new side includes the faster curve engine.

| | f30bd4bc | About 27f93372 |
|---|--:|--:|
| 1,000 shops, offered 4,000 a second | 830; 1,148; 1,747 | 2,695; 2,299; 2,935 |
| The same, offered 5,000 | | 1,968; 2,532; 2,783 |
| One shop, offered 1,500 | 459; 560; 751 | Cut short; 1,477; 1,479 |
| Its p99 | Seconds | 82 and 78 ms |
| One shop, offered 2,000, one run | | 1,764 |
| Peak memory | 0.9 to 1.0 GB after 15,000 sales | 0.67 GB after 92,500, in one run |
| From `kill -9` to the next sale, when new and after those | 140 to 156 ms; 417 to 727 ms | 130 to 165 ms; 317 ms |

One longer run reached its time limit after 510,000 sales, so **the millionth was not measured.** A sale had gone from 1,276 µs to 1,448, where it stayed from the 260,000th on.
The cdk library's rate was not measured either, since its build did not end in time.

## What was changed

No change was timed alone. The shares are of the whole server's CPU, from profiles on a busy machine with IFMA, between which the total fell by a third.

| Change | Before | After |
|---|--:|--:|
| A commit is one write to a log, and checkpoints place rows on another thread. Coins are filed in order of arrival. [The earlier log](../experiments/wallet-laps/README.md) was inside redb. | 18%, on the turn's thread | 8% there, 7% elsewhere |
| Reads use one open table, and recent orders stay decoded. Checksums moved from rows to pages at the same time. | 12% | 3% |
| A swap is marked when it is sent, in bulk. Its mark is deterministic, and need not be saved. | 9%, on the turn's thread | 4% elsewhere, with the new engine |
| The purse counts its held and doubtful coins, so a turn does not read them all | Over 3% | Under 1% |
| A reply that is still waiting is not built | 4% | 2% |
| Outputs are blinded 32 at a time, and a token's serials hashed once | 7.5% | 6.5% |
| A busy partition turns every 2 ms, and has six batches out unless the bank is slow | 1.3 GB | 0.85 GB |
| No huge pages | 0.85 GB | 0.56 GB |

## Wrong guesses

- We took the 2 GB of an overloaded server for queues. Those did lack a bound, and now have one. But 600 payers alone reached 1 GB, and fewer threads removed much of it.
- A pace of 4 ms changed nothing, in one run. Huge pages with a quarter of the log gave 3,214 and 1,889 a second, also in one run, for 150 MB more.

## What is left

The profile is flat. A sale takes 1.2 to 1.4 ms, of which arithmetic is about a quarter, the kernel a sixth, and allocating and copying a sixth. It passes through six turns and four round trips, and its swap is cloned at each.
Next we would try binary rows, one courier for all partitions, and a client that needs no thread for each request.
