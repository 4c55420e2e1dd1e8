# What stores, sequencers and the transport cost

## The problem

Stores and sequencers took about a fifth of a bank's processor time, and we put their floor ten times lower. Also 7 to 12% of the cores stood idle in overload, and nobody had traced
what sets p99 near the ceiling. The start is commit 334f294a, always with an archive.

Two machines gave the figures. The *quiet* one had no IFMA and ran nothing else: the bank had 8 cores and a real disk. The *busy* one had IFMA, and up to ten times more compilers than
cores, so its times are up to twice as long and only shares and alternated pairs count. Neither has counters of instructions.

## The floor

These are estimates for a wallet-shaped payment, which logs 253 bytes and writes ten records on each of three replicas.

| µs a payment | The floor | At the ceiling | At 85% of it |
|---|--:|--:|--:|
| Sequencers: 2.5 KB through TLS and TCP, three hashes, three writes, seven passes over the claim | 3 | 21 | 35 to 38 |
| Stores' own threads: ten look-ups, thirty inserts, TLS | 1.5 | 12.5 | 17 |
| Their flushes, merges and scrub | 2.5 | 11.5 | 16 to 18 |

The right-hand columns are the start, on the quiet machine. **A sequencer's cost is by the entry, and not by the claim.** By our count of its messages and hand-overs, an entry wakes a thread
about 28 times. The bank woke 17,000 to 20,000 times a second at 85%, 12,000 times at the ceiling, where batches are larger, and 1,900 times when idle.

## What each change gains

| Change | Measured by | Before | After |
|---|---|---|---|
| A memtable keeps rows, one in a cache line | `full_store fill`, µs a key, busy | 1.56, 1.60, 1.63 | 1.02, 1.11, 1.26 |
| | Of that, the store's own thread | 0.49, 0.52, 0.48 | 0.30, 0.35, 0.39 |
| | Stores in a bank at 85%, µs a payment, quiet | 32.5, 34.7, 39.9 | 29.4, 28.6, 29.3 |
| A new spare log file leaves the page cache | The syncing threads' share of the bank, busy | 6.5, 6.4, 7.2% | 5.5, 5.9, 6.5% |
| The driver sets its timer exactly | An idle bank's wake-ups a second, and ms of CPU, quiet, one run | 1,900 and 172 | 1,600 and 150 |
| A link that seems distant is probed | `ledger-bench`, thousands of claims a second of 800 offered, busy | 312, 796, 453 | 446, 792, 474 |

So all four together save **about 2% of a bank**. One pair of runs at the ceiling went the other way: the stores took 24.0 µs before and 30.1 after, the first run on a new machine. Two later runs of the new code, with other settings for threads, took 20.6 and 19.7.

**The memtable.** Since 0.7.0 every output has a tag of four bytes. Each was an allocation, which the flush chased with a cache miss, copied three times beside a span of 24 bytes, and freed.
The engine's own benchmark had no tags, so it had missed this. Records now go from the feed's bytes straight into their rows. Every guard stays, and a line's parity now covers a tag too.
A record still counts as 92 bytes, so memtables fill when they did. The bank's row above was timed with a count of 76.

**The spare file.** Linux caches a write of 1 MiB as one large folio. Each later append of a few pages, and each sync, then walked all of that folio's blocks: a fifth of the syncing threads' time.

**The timer** was only ever brought forward, so a node also woke for deadlines that a message had since put off. Under load the gain is within the noise.

**The probe.** In one profile of an overloaded leader on loopback, the leader was shaking hands and polling sockets. Its links had taken over 10 ms to connect on a busy machine, so they
counted as distant, and [spread over more connections](lossy-links.md) once they were behind. That did not recur in the three pairs above, whose differences are within the noise. So this mends a wrong
judgement, and has no shown gain. The kernel's own round trip would be simpler, but it cannot see past a proxy, and reading it needs `unsafe`.

## Fewer entries

[A beat for the leader](leaders-beat.md) was tried before, and lost: a pause of 4 ms saved 8% of the bank, and raised p99 by half. It had also raised the median to 27 ms, which is where the generator of that time began to fall
behind by itself, as the next section explains. So we suspect that trial, and tried again with a rule that needs no rate in bytes.

Each signer allows the leader a fifth of the time that its last payment took beyond syncs and distance. The leader lets claims through once the least of those times has passed since it last did, and after 4 ms or 64 KiB at most.
It makes no pause under 1 ms, so a bank whose payments queue for under 5 ms never waits. Messages are held before anything is checked, so to the rules of the log they have only come late.

| One build, with the rule off and on | Off | On |
|---|---|---|
| Sequencers' share of the bank, busy, 11,000 wallet-shaped payments a second | 17.4, 18.0, 19.5% | 15.7, 17.3, 17.3% |
| Median and p99 there, ms | 25/109, 23/66, 18/47 | 27/51, 19/45, 20/50 |
| Quiet, `--release`, at 85% of the ceiling: sequencers, µs a payment | 39.8, 40.3 | 35.3 |
| The whole bank | 378, 374 | 360 |
| Median and p99, ms | 22/49, 21/50 | 18/42 |
| Median at 300 and at 5,000 one-coin payments a second, one run each | 3.0, 3.1 | 2.8, 3.1 |

It saves about a tenth of the sequencers' time, and 2 to 4% of the bank's. **The quiet machine gave time for only one run with the rule on,** and a compiler was at work on its other cores. So the shorter tail is not shown.
This rule replaces the patch of the earlier beat.

## The leader's ceiling

On the quiet machine `ledger-bench local --rate 400000 --seconds 2`, with four signers on loopback and a real disk, committed 1.60, 1.60 and 1.59 million one-coin claims a second, with p99 of 40, 31 and 49 ms.
So the leader's thread does not stand in the way of a million a second, and we left its work for each claim as it was. Between machines its link may.

## The tail, and the idle cores

At 85% of the ceiling, in runs with p99 from 44 to 93 ms, the slowest 1% spent **35 to 45 ms waiting for and on the signers' threads**. A commit, a store and each link took 3 ms or less.
A job of 256 outputs is 9 ms of arithmetic without IFMA, and its thread also waits for a core for half as long again.

| At 85%, quiet | p99, ms | So |
|---|---|---|
| No change | 93, 51, 47, 89 | |
| Flushes at low priority | 81, 75 | No gain |
| The same, with niceness 19 | 262, 74 | No gain |
| Real-time priority for the event loops of signers, sequencers and stores | 60, 50 | They do not wait long for a core |
| No scrub, and marks saved a tenth as often | 53, 47 | Together 3 µs of 345. Both are guards, and stay. |

The host was contended in two more rounds, in which every variant fell behind.

In deep overload only 2 to 4% of the cores were idle with five coins. But **8 to 11% were idle when the bank was only just behind**, and the signers' threads slept a quarter of the time. The generator then kept connections
for 30 ms of requests. Once the mean wait neared that, it was a closed loop with about three batches under way at each signer, too few to fill nine threads, and it fell behind by its own delay. It now keeps 60 ms.
With one coin 7% was idle, and each gateway's one thread was running or waiting for a core 92% of the time. A second thread for each did not raise the rate on that machine.

## A profile-guided build

A prototype had gained 2 to 6% from one. We wrote a script, and **did not measure it**: its first build had not ended after nine minutes, when our time on the quiet machine ran out.
A plain release build took 485 s beside it. Two such builds are too long for CI, and counts could lead the compiler to turn a constant-time choice into a branch, so it stayed an experiment. It was [timed later](guided-build.md), and gains about 5%.

## Wrong guesses

- **That flushes set the tail.** Each takes a core for a tenth of a second or more, but no payment waits for one.
- **That direct writes would make a sync cheap.** In a small test a sync took 216 µs of CPU as it was, 190 after the eviction, and 172 to 190 with `O_DIRECT`. The cost is in sleeping twice, and in the virtual device.
- **That the profile `fast` can judge such changes.** It does not even inline `Vec::extend_from_slice`. The busy machine's builds had one unit of code for each crate concerned, and the quiet one's first builds had thin link-time optimisation within each crate.

## What stands in the way

A sequencer's profile is flat. In a bank at 12,500 wallet-shaped payments a second, the two largest items of its own thread were switching threads and waking others, at 8% each, and 36% was the kernel. Its syncing threads took
half as much again. Copies were 4%, the allocator about 3%, and hashing and TLS 2% each, so we left those alone. So the back end is still at six to ten times its floor, and only fewer entries would close much of that.
Two ways were not built: a follower need not answer an append that only tells of a commit, and a store's saving of its mark need not wake the store. Each saves under 1% of a bank by our count, and the first would slow the repair of a lost acknowledgement.
