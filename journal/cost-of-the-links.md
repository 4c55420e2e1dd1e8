# What the links between nodes cost at the peak

## The problem

At the peak on many machines, the way to the stores and back took 11 ms, to the leader and back 10, and a commit 10 to 12. A bare round trip there takes about 4.5.
Stores used 89 µs a payment and sequencers 29, and packets took 14% to 25% of each machine outside our processes. We aimed at twice a bare pipeline's waits, and a third less processor time.

**We got about 2% of the bank's time, and no shorter median.** On noisy machines sequencers send a sixth fewer packets, and stores a fifth fewer.

## A model of the full size on four cores

At small rates a node's cost is all in being woken, about 60 µs each time with cold caches, so a small bank shows nothing of a large one.
We ran `bench/rig` with every clock slowed 8 or 16 times, a round trip of 4 ms on every link and syncs of 2 ms. Four signers then each carry their full 6,250 payments a second, with one keyset and a zone down.
[The patch](../experiments/links/README.md) counts from the kernel's own tables. The machine was shared, and its speed drifted by a quarter, so times are compared only between banks that ran at the same moment. Unless it says otherwise, a figure is of one such pair, with `--profile fast`.

| For one payment and its five queries, at the start | Packets with data | Bare TCP acknowledgements | KB |
|---|--:|--:|--:|
| From a gateway to clients | 0.28 | 0.16 | 6.5 |
| Between a gateway and its own signer, both ways, on loopback | 0.45 | 0.13 | 5.2 |
| Between signers and stores | 0.36 | 0.07 | 1.8 |
| Between signers and sequencers | 0.19 | 0.05 | 0.6 |
| Between the two sequencers | 0.09 | 0.04 | 0.5 |
| Between sequencers and stores | 0.10 | 0.04 | 1.3 |

That is 0.52 turns of a signer, 0.27 of a store and 0.21 of a sequencer. A turn makes about one call each to wait, to read and to write, so there were no needless system calls to remove.
With idle processors a read took 4.3 ms, the way to the leader 5.1 and a commit 7.8, against floors of 4, 4 and 6. So the protocol adds 3 ms to those hops, and the rest of what many machines showed is waiting for threads and hosts.
We did not time that wait directly.

## Kept

**A status query waits for its read index through a queue.** It [waited 20 ms at most](signer-speed.md), and otherwise read both before and after. At the peak on many machines the leader's answers take about that long, so the stores were asked twice just when the bank was busiest.
The limit now grows by as much as claims have lately queued, up to 80 ms. Distance does not raise it. The price is that when a busy leader dies, queries about spent coins wait up to 80 ms once.

**An entry takes three messages between the leader and a follower.** It took up to six, and TCP added an acknowledgement for every second one, since each direction had its own connection.

- The commit of an entry that was appended after a read index arrived confirms the lead as well as a round of heartbeats does. So a read index that meets an entry starts no round, and one that comes in a pause between entries waits for the next.
- A follower does not answer an append that only tells it that all it has acknowledged is committed. A leader that has missed the acknowledgement asks again, and gets an answer.
- Answers to appends go back on the leader's connection. Answers to heartbeats do not, since relayed claims could hold them up there.

**Filters are tested in batches for coins that a memtable holds.** Such a look-up must still ask newer keysets' filters, and did so one cache miss at a time. That was a tenth of a store's profile on many machines. A key's bits are now also worked out once for all its filters.

| Change | Measured by | Before | After |
|---|---|---|---|
| Waiting through a queue, with the other changes | Each machine frozen 10% of the time: a store's look-ups a second | 290,000 | 262,000 |
| | Its reads, and its packets out | 1,386 and 1,927 | 1,058 and 1,514 |
| Three messages, alone | Packets a second between the sequencers, with data and without; by turns | 2,146 and 1,026 | 1,809 and 583 |
| | A commit, ms | 7.8 | 7.3 |
| Filters in batches, alone | One store's engine under the peak's keys with six keysets, `lto = "fat"`: µs a payment in filters and blocks, by turns | 7.3, 6.8 | 6.7, 6.3 |
| A store ranks its sources only if one could be better | That ranking's share of its thread | 2.1% | 0.9% |
| The driver takes no empty turn after a result and a message that came together. A lone connection writes 56 KiB at a time, not 32. | Not measured apart | | |

The later program of the first two rows also has the signer's own changes of this release, which make its batches a little larger.

On a quiet machine without IFMA, with all of these reverted and not, three times by turns. The bank had 16 cores and three zones on loopback, at 12,000 payments a second of the peak's mix with six keysets.

| | Before | After |
|---|---|---|
| Sequencers, µs a payment | 134, 128, 127 | 113, 121, 115 |
| Stores | 99, 94, 95 | 100, 96, 99 |
| The whole bank | 1,000, 1,009, 999 | 986, 979, 984 |
| Median, ms | 12.2, 12.2, 12.7 | 13.6, 11.2, 12.9 |
| p99 | 45, 20, 21 | 23, 20, 21 |
| Median at 300 wallet payments a second | 3.0, 3.1, 3.5 | 3.5, 2.7, 3.1 |

Stores gain nothing there, and may lose a little. Read indexes are quick on that machine, and six seconds at that rate write few files.
At full size on many machines, stores took 61 µs against 0.7.0's 70, with all of this release's changes together.

## Lost

**Sockets, TLS and Borsh on a second thread.** They are 43% of a signer's main thread, now that its tasks take their steps elsewhere. In the model that thread fell from 91 µs a payment to 52, the new one took 52, and the median did not move.
On the quiet machine, one signer with 19 computing threads cleared 70,400, 67,900 and 69,200 wallet payments a second with it, against 72,700, 75,000 and 71,700 without. Its computing threads were nine tenths busy, so a processor with IFMA may answer otherwise.
A quiet bank's median rose from 3.5, 2.7 and 3.1 ms to 4.1, 3.3 and 3.5, which rules it out as the only design.

**Queries that travel with payments.** A busy signer held its queries' reads and read indexes for up to 5 ms, until a payment's message went the same way.
That cut its writes to stores by 24% and to the leader by 17%, and the bank's time from 537 µs to 525. But each query took 2.4 ms longer, so more of them found their coins spent, and the bytes to clients rose by 18%.

## Wrong guesses

- **That status queries about invoices read twice for a shared witness.** We made a query look among its own answers first, and the stores' look-ups did not fall. Only SIG_ALL shares witnesses, and invoices do not use it. We took it out again.
- **That testing a filter's line was the stores' cost.** Working its bits out once gained nothing while the filters stayed in the processor's cache. On many machines we estimate 50 to 110 ns for each line, so the cost there is memory.
- **That the transport's copies matter.** All of them are about 3% of a main thread. rustls's unbuffered interface would remove some, for under 1% of a bank by our count, and was not tried.

## What stands in the way

- **Every profile is flat.** Of a signer's transport, the kernel is 28%, decoding 20% and the cipher 8%. In a sequencer's thread no function but its turn has over 7%.
- **Fewer messages cost time.** Each link already carries only one write for every 10 to 15 payments. Halving that again means waiting milliseconds at every hop, and the target is the wait.
- **A status query names no keyset,** so each of its keys meets a filter of every keyset's every run: 7.5 on average in the engine's benchmark. One filter over all recent serials would end that, for perhaps 2% of the bank. It would be one more place where a changed bit frees a coin, and was not built.
- **A read goes to every store of a zone,** because keys are hashed so that no client can aim them.
- **Most of a signing machine's bytes are its clients',** which the protocol fixes.
