# Measurements of earlier releases

These runs were in the manual until 0.5.0. Their [method](#method) is below. "Today" is the day of the run.

## Against release 0.3.0

A whole bank ran on 8 cores of an AMD EPYC without AVX-512, and the generator on the other 24. The two builds took turns, three times each, through
`bench/machine.py`. Each CPU figure is from a `run` of 6 s, and each rate from a `search` with tries of 4 s. No input was locked or marked, and no swap named a sale.
Rates vary by a fifth. In the run with a p99 of 32 ms, the generator itself sent up to 18 ms late.

| | 0.3.0 | Commit `d159566e` |
|---|--:|--:|
| One-coin payments a second, p99 within 50 ms | 43,540, 47,288, 54,576 | 45,825, 47,226, 52,179 |
| CPU µs for a one-coin payment, at 25,000 a second | 271, 264, 265 | 264, 265, 267 |
| The gateway's share of that | 55, 54, 55 | 55, 54, 54 |
| CPU µs for the same over HTTP/2 | 266, 268, 265 | 269, 266, 266 |
| CPU µs for a wallet-shaped payment, at 6,000 a second | 1,050, 1,057, 1,046 | 1,039, 1,037, 1,054 |
| p99 in ms for one coin, at 25,000 a second | 32, 15, 14 | 14, 13, 13 |

## Against release 0.2.0

The best rate with p99 within 50 ms, for a whole bank on 8 cores of an AMD EPYC **without AVX-512**. The generator had the other 24. Each figure is one
`tallow load search` through `bench/machine.py`, with tries of 4 s, and the two builds took turns.

| Payments a second | 0.2.0 | Commit `bf56e0f` | Ratio of medians |
|---|--:|--:|--:|
| One-coin | 10,464, 11,745, 10,474 | 52,360, 57,606, 50,335 | 5.0 |
| Wallet-shaped | 2,494, 2,344, 2,232 | 13,382, 13,447, 12,359 | 5.7 |

0.2.0 signs with the library on such a processor. **With IFMA** the gain is far smaller. These are one-coin payments, by the same method on another EPYC:

| Bank | Payments a second | Median, against 0.2.0 |
|---|--:|--:|
| 0.1.0 | 108,672, 99,698, 99,685 | 1.06 |
| 0.2.0 | 94,330, 94,497, 99,650 | 1 |
| `bf56e0f` | 136,555, 143,386, 133,073 | 1.45 |
| The same, with `--gateway-threads 2` | 136,950, 143,678, 143,663 | 1.52 |

`bench/held.py` makes the stricter comparison, in which a rate must hold for a minute in three runs of three.

## On 24 cores, against the baseline

Xeon, otherwise idle. Each figure is one run, of 8 s (15 s at 250,000 and 10 s at 50,000). Runs of 2 s on the baseline, offered
more than it could clear, alternated with three of each shape. Near the ceiling p99 varies more between runs than between rates.

| Shape | Version | Offered a second | Cleared | p50, ms | p99, ms |
|---|---|--:|--:|--:|--:|
| One-coin | baseline | 50,000 | 34,900, 27,800, 32,400 | overloaded | |
| | 0.1.0 | 300,000 | 282,400 | overloaded | |
| | | 260,000 | all | 22 | 55 |
| | | 250,000 | all | 16 | 44 |
| | | 230,000 | all | 12, 11 | 48, 55 |
| | | 50,000 | all | 2.1, 2.0, 1.9 | 6.1, 5.1, 4.2 |
| Wallet | baseline | 10,000 | 6,850, 7,320, 6,830 | overloaded | |
| | 0.1.0 | 80,000 | all | 27 | 84 |
| | | 70,000 | all | 14, 9.2 | 31, 23 |

## Commands, with the old wallet

| Command (Zen 5, one run of the case `commands`) | ms |
|---|--:|
| `tallow wallet init`, `receive`, `send` (medians of 30 or more runs instead, on a busy machine) | 67, 22, 19 |
| `tallow wallet restore`, with words of this release and of 0.1.0 (medians of 9 runs, likewise) | 66, 881 |
| `tallow issue` | 38 |
| `tallow audit` of a new bank, and after a million payments | 316, 366 |

## Three signing machines, against 0.1.0

| Payments a second | Seconds | p99, ms | In 0.1.0 | p99 after the first 2 s | In 0.1.0 |
|---|--:|---|---|---|---|
| 170,000 one-coin | 12 | 124, 63, 63 | 102, 56, 80 | 55, 44, 49 | 101, 54, 81 |
| The same, with two signers on each machine | 12 | 50, 55, 55 | | 41, 45, 52 | |
| 45,000 wallet-shaped | 10 | 63, 60, 54 | 48, 47, 48 | 38, 38, 39 | 49, 42, 42 |
| 120,000 one-coin | 60 | 49 | | 48 | |

At 90,000 a second the leader's zone was killed for 10 s. From 2 s after that, 13 of 28 seconds had p99 over 50 ms, and the worst 118. In 0.1.0 they were 15, and 155.
That is one run each. [The journal](tail.md) says where the slowest payments wait.

## Every run of 0.1.0 across machines

The builds differ in how often a busy connection [may write](scaling-out.md): at any time, each millisecond, each
2 ms, or, in the **final** build, each 2 ms on nodes with over 24 links and otherwise each millisecond. A bank of 3 signing
machines has fewer links than that. Each pair below is one run: thousands of payments a second, and p99 in ms.

| Signing machines | Build | Seconds | Stolen | One-coin | Wallet-shaped |
|--:|---|--:|--:|---|---|
| 3 | any time | 6 | 1–4% | 200: 33, 230: 50, 270: 786 | 90: 146 |
| 3 | 1 ms | 10 | 2–6% | 200: 31, **230: 42** | **60: 36** |
| 6 | 1 ms | 10 | 3–7% | 380: 74, 440: 71 | 120: 96, 140: 132 |
| 6 | final | 5–10 | 6–13% | 200: 82, 330: 129, 340: 107, 400: 963 | 60: 135, 90: 110, 110: 128 |
| 12 | any time | 6 | 1% | **500: 39**, 1,000: 440 | |
| 12 | 1 ms | 10 | 5–8% | 680: 89, 780: 84 | 200: 90, 250: 134 |
| 12 | final | 5–10 | 6–17% | 350: 91, 560: 150, 600: 167, 740: 221 | 110: 100, 160: 136, 200: 131 |
| 18 | 1 ms | 12 | 7% | 1,000: 89 | |
| 18 | 2 ms | 12 | 3% | 1,000: 63 | |
| 18 | 2 ms | **60** | 5% | | 250: 55 |
| 24 | any time | 6 | 3–5% | 500: 48, 1,000: 83 to 223 in four runs | 250: 56 |
| 24 | 1 ms | 6–12 | 3–8% | 1,000: **47** to 223 in seven runs | |
| 24 | 2 ms, on some or all connections | 6–12 | 4–6% | 1,000: **44** to 397 in four runs | |
| 24 | 1 ms | **60** | 5–8% | 1,000: 155, 1,000: 262 | |
| 24 | 2 ms | **60** | 4–6% | 1,000: 53, 1,000: 68 | |
| 24 | final | 5–10 | 9–17% | 500: 131, 750: 155, 1,000: 151 | 150: 168, 250: 121, 250: 2,441 |
| 24 | final | **60** | a third of the leader's | 1,000 offered and 783 cleared; stopped before its checks | |

## Losing a zone at 500,000 a second, in 0.1.0

| Seconds | p99 of each second, ms |
|---|---|
| 0 to 10 | 115, 86, 61, 54, 62, 63, 94, 83, 86, 78, 96 |
| 11 and 12: the kill | 264, 257 |
| 13 to 26: two zones | 95, 108, 121, 89, 118, 108, 93, 101, 123, 106, 140, 102, 90, 101 |
| 27 to 39: the zone catches up | 142, 151, 117, 98, 84, 47, 71, 52, 49, 59, 77, 62, 65 |

## The simulator's searches for 0.4.0 and 0.3.0

These were new seeds, and none gave a wrong answer. Both failures were bugs of 0.4.0,
in which `recover` waits in vain.

| Seeds | Commit | Run | Failed |
|---|---|--:|---|
| Plain, from 10000000 | `360dbfc0`, which has 0.4.0's code | 7,000 | 10000493 |
| Market, from 10200000 | The same | 830 | None |
| With a forced disaster, from 9300000 | `509cef29`, before the last fixes of `recover`'s report and `resume-mints` | 3,650 | 9302936 |

The longer runs below are of release 0.3.0. They missed many [bugs](bugs) that
testers then found on real processes, and a seed draws another run today.

At commit `bf56e0f`, all of the seeds `0..100000` pass, with 13.7 million spends and 1.8 million faults. That takes about 22 core-hours.
Commit `40d29fc` has the same bank, and a judge that excuses less after a disaster. The 39,975 of those seeds that draw one pass there too.

Rarer failures probably remain. The last search with a disaster forced on every seed failed 5 of 25,900, three of them through the bank's fault. Those are
mended, and the [journal](forks-within-a-term.md#the-searches) has their causes.

## Kept TLS connections, against 0.2.0

Ordinary payments on kept TLS connections wait about as long as in 0.2.0. The two took turns on 8 cores of a busy AMD EPYC virtual machine, with
`bench/ordinary.py --tls --seconds 6`. These are medians of the runs in ms, with their ranges. The last p99 is **higher**, though the ranges overlap widely.

| A second | HTTP | Runs | Median | In 0.2.0 | p99 | In 0.2.0 |
|--:|---|--:|---|---|---|---|
| 100 | 1.1 | 3 | 1.8 (1.8 to 2.0) | 1.9 (1.9 to 2.2) | 3.1 (2.7 to 3.7) | 3.6 (3.2 to 3.7) |
| 100 | 2 | 3 | 1.9 (1.8 to 2.0) | 2.1 (2.0 to 2.1) | 3.5 (2.8 to 3.9) | 3.9 (3.1 to 4.9) |
| 20,000 | 1.1 | 3 | 3.4 (3.4 to 3.7) | 3.5 (3.5 to 3.5) | 8.6 (8.4 to 10.4) | 9.7 (9.5 to 10.7) |
| 20,000 | 2 | 17 | 4.1 (3.3 to 5.3) | 4.1 (3.2 to 5.3) | **19** (8 to 104) | 14 (7 to 59) |

## Where the time went in 0.1.0

Microseconds of CPU for a payment, in the kernel too, summed over each role's three processes. Xeon, on 24 cores. A floor
is that part measured by itself.

| Role | One-coin, at 282,400 | Floor | Wallet, at 80,000 | Floor | What is above the floor |
|---|--:|--:|--:|--:|---|
| Cryptography | 31.8 | [25](batch-signer.md) | 168.6 | 125 | Batches below 64, record keys, and probably hyperthreads |
| Gateways | 24.0 | [10](http-cost.md) | 39.4 | 14.5 | Thousands of connections in place of 256, and waking the clients. Half is the kernel's. |
| Signers, the rest | 6.4 | not measured | 18.5 | | Four turns for each payment: allocation, messages and waking threads |
| Stores | 5.4 | not measured | 28.8 | | Each record is inserted three times, then sorted and written |
| Sequencers | 3.2 | not measured | 10.8 | | Syncs and messages, shared by hundreds of payments |
| **Total** | **70.8** | | **266.1** | | |

Both totals come to 20 or 21 of the 24 cores, and that is what stops the bank: no single thread is full, and the gateways' are
busy three quarters of the time. At lower rates batches are smaller and a payment costs more, about 285 µs at 50,000 one-coin
payments a second. Size a bank by its ceiling, not by its CPU use when lightly loaded.

## Many nodes on one machine

A bank of 117 nodes, written by `bench/plan.py` with every host as `127.0.0.1`, was ready in 6 s on a busy 32-core Xeon. Each of a
zone's 12 stores had 8.3% of the keys, and each sequencer fed its own zone's stores, with each record once. It cleared 20,000
payments a second for 6 s (median 3.7 ms, p99 279 ms), and passed its audit in 0.5 s.

| Each, at rest after the load | Nodes | CPU, ms a second | Memory, MiB | Sockets |
|---|--:|--:|--:|--:|
| Sequencer | 3 | 28–35 | 42–79 | 122–124 |
| Store | 36 | 6–8 | 40–46 | 39–52 |
| Signer | 39 | 4–5 | 29–36 | 64–84 |
| Gateway, with one thread | 39 | 3–4 | 27–41 | 48–49 |

Every gateway thread connects to every signer, so those connections grow as the square of the bank's size.

## One machine

From here on the figures are release 0.1.0's, except where a section says otherwise.

| Target | Measured | |
|---|---|---|
| 300,000 one-coin a second on 24 cores | 250,000. It can clear 282,000, but not within 50 ms. | **Missed** |
| 80,000 wallet-shaped a second on 24 cores | 70,000. It clears 80,000 with p99 at 84 ms. | **Missed** |
| 100 times cdk-mintd's best on 8 cores, one-coin | 155 times | Met |
| The same, wallet-shaped | 80 times | **Missed** |
| p99 of 5 ms at 50,000 one-coin a second | 4.2 to 6.1 ms | **Missed** in two runs of three |
| An idle bank answers in 2 ms | Median 1.4 to 2.5 ms | Met in five runs of six; p99 is above it |
| An idle bank uses almost no CPU | 6% of one core, for twelve processes | Met |

[The journal](one-machine-speed.md) has the profiles, and the designs that did not help.

### Method

`bench/machine.py` starts a new `tallow dev` bank of twelve processes for each case, pins it to some cores and the generator to
the others, and runs them over loopback. Runs last seconds, so the stores are nearly empty, and new connections count in p99.
To compare with another build, pass its binary as `--bank`.

```sh
cargo build --release -p tallow --bins --examples
python3 bench/machine.py "run --rate 250000 --duration 15s --audit 0.01"
python3 bench/machine.py "run --rate 70000 --shape wallet --duration 8s --audit 0.01"
python3 bench/machine.py --bank-cores 0-5 --load-cores 6-7 operations commands idle
bench/against-cdk
```

| Name | Virtual machine, with one virtual disk for all twelve processes | Cores for the bank and the generator |
|---|---|---|
| Xeon | 32 cores of an Intel Xeon (Emerald Rapids), with AVX-512 IFMA | 24 and 8 |
| Zen 5 | 8 cores of an AMD EPYC, with IFMA | 6 and 2 |

### On 24 cores

Xeon, otherwise idle. Each figure is one run, of 8 s (15 s at 250,000 and 10 s at 50,000). Near the ceiling p99 varies more between runs than between rates.

| Shape | Offered a second | Cleared | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| One-coin | 300,000 | 282,400 | overloaded | |
| | 260,000 | all | 22 | 55 |
| | 250,000 | all | 16 | 44 |
| | 230,000 | all | 12, 11 | 48, 55 |
| | 50,000 | all | 2.1, 2.0, 1.9 | 6.1, 5.1, 4.2 |
| Wallet | 80,000 | all | 27 | 84 |
| | 70,000 | all | 14, 9.2 | 31, 23 |

### Against cdk-mintd

`bench/against-cdk` searches for the best rate of cdk-mintd 0.18.3, on SQLite and unreplicated, and then of Tallow, on the same
cores with tries of 3 s. Tallow must keep p99 within 50 ms. cdk-mintd is allowed a second, so that it is credited with nearly all
that it can clear. Each row is one search; those on Zen 5 used the same cases on fewer cores.

| Cleared a second | Shape | cdk-mintd | Tallow | Ratio |
|---|---|--:|--:|--:|
| Xeon, 8 cores | One-coin | 723 | 111,800 | 155 |
| | Wallet | 406 | 32,600 | 80 |
| Zen 5, 6 cores | One-coin | 911 | 79,700 | 87 |
| | Wallet | 427 | 24,800 | 58 |

Held to 50 ms as well, cdk-mintd passed at 300 one-coin and 150 wallet-shaped payments a second on both machines, and failed at
twice those rates.

### Cryptography

A signer chooses the fastest arithmetic that its processor can run: `ifma`, `avx512`, `avx2` or `portable`. All give the same bytes. A busy signer
holds new payments until they are a third of those under way, or for 5 ms at most, so that they share their batches.

These are microseconds for one item, by batch size, on one core of an EPYC without AVX-512. Each back end's rows are one run of
`cargo run --release -p tallow-curve --example speed BACKEND`, and runs differ by up to half.

| | Back end | The library | 1 | 16 | 64 | 256 |
|---|---|--:|--:|--:|--:|--:|
| Sign and audit an output | `avx2` | 294 | 153 | 48 | 39 | 42 |
| | `portable` | 322 | 161 | 88 | 80 | 84 |
| Verify a coin | `avx2` | 40 | 40 | 14 | 13 | 8 |
| | `portable` | 41 | 40 | 27 | 26 | 16 |

### At rest

| `run --rate 100`, and `idle` | Median, ms | p99, ms | CPU with no requests, ms a second |
|---|--:|--:|--:|
| Xeon | 2.5, 1.4, 1.5 | 12, 2.2, 2.2 | 60 |
| Zen 5 | 1.8, 1.9, 1.7 | 2.9, 2.9, 3.1 | 71 |

### Other requests

Release 0.3.0 on a Zen 5 with a busy host, one request at a time on an idle bank, in ms (the case `operations`). Small requests are sent
300 times and show p99; large ones nine times and show the slowest. Its client is slower than the load generator.

| Request | 1 coin | 5 coins | 1,000 coins |
|---|--:|--:|--:|
| Swap | 4.0, 6.6 | 3.7, 7.1 | 18, 23 |
| Swap of coins locked to a key | 4.2, 6.7 | 3.6, 5.5 | 32, 41 |
| Retry | 1.9, 3.0 | 1.4, 2.0 | 15, 17 |
| Status, spent | 1.6, 2.6 | 1.2, 1.9 | 6.8, 7.6 |
| Status, unspent | 1.5, 2.7 | 2.1, 3.2 | 5.0, 7.2 |
| Restore (the largest is of 500) | 1.7, 2.8 | 1.8, 2.5 | 10, 19 |
| Deposit of that amount | 4.2, 6.2 | 3.9, 6.1 | 3.9, 4.3 |
| Mint | 3.6, 5.4 | 3.9, 5.7 | 15, 16 |
| Melt | 2.7, 4.0 | 3.4, 5.3 | 8.8, 11 |
| The payout feed, before it was read from the stores: one payout, and a full page | 2.8, 4.2 | | 5.5, 7.7 |
| Swap, while four clients keep retrying one of 1,000 | 4.0, 13 | | |
| Swap, while four clients keep sending locks that take 4,000 signature checks | 3.1, 5.2 | | |

Each cell is the median, then the tail. The table is from one run. Between runs a small request's median moves by up to 1 ms, and
on a quieter host small requests took half as long.

| Transport, at 40,000 one-coin payments a second (Zen 5, three runs) | Gateways' CPU, µs a payment | p99, ms |
|---|--:|--:|
| HTTP/1.1 | 29 to 31 | 21 to 25 |
| HTTP/1.1 with TLS (`--tls`) | 32 to 33 | 26 to 39 |
| HTTP/2 (`--http2`) | 23 to 24 | 18 to 24 |
| HTTP/2 with TLS | 24 to 25 | 17 to 34 |
| HTTP/1.1, with half of the payments retried (`--retries 0.5`) | 37 to 39 | 40 to 43 |

`tallow audit` took 316 ms on a new bank, and 366 after a million payments (one run of the case `commands`). [The journal](wallet-commands.md) times the wallet's commands.

## Across machines

| Target | Measured | |
|---|---|---|
| 1,000,000 one-coin payments a second for a minute, p99 within 50 ms | 60 million cleared in a minute in four runs of five, with p99 of 53 ms at best | **Missed** |
| 250,000 wallet-shaped a second for a minute, p99 within 50 ms | 15 million cleared in a minute in the one run, with p99 of 55 ms | **Missed** |
| 80% of linear scaling at p99 within 50 ms | One-coin: 54% on 12 and on 24 signing machines, in short runs. Wallet-shaped: only 3 machines were within 50 ms. | **Missed** |
| Losing a zone at half load | Every payment cleared, the slowest in 393 ms. p99 was over 50 ms before, during and after. | |

![The best rate of each size of bank](scaling.svg)

The plot takes the best run of each size, whatever its build and length. With p99 within 100 ms, one-coin
payments scale at 95% of linear to 6 machines and 85% to 12. No run offered more than the targets.

### Three signing machines

These runs are from about commit `1b1d02a`, and the larger ones below are of 0.1.0. Each of three zones, 2 ms apart, had AMD EPYC virtual machines with IFMA:
a sequencer on 4 cores, two stores on 2 each, a signer and a gateway on 8, and a generator on 5.
Traffic was TLS and HTTP/2, with 2% retries, 0.5% rivals, 0.2% spends of hot coins and 5% polls. Every signature was checked, and each bank passed
its audit. Each run had a new bank, and the hosts stole 0.3 to 1.5%. Runs go from idle to their whole rate at once.

| Payments a second | Seconds | p99, ms | p99 after the first 2 s |
|---|--:|---|---|
| 170,000 one-coin | 12 | 124, 63, 63 | 55, 44, 49 |
| The same, with two signers on each machine | 12 | 50, 55, 55 | 41, 45, 52 |
| 45,000 wallet-shaped | 10 | 63, 60, 54 | 38, 38, 39 |
| 120,000 one-coin | 60 | 49 | 48 |

In one run at 90,000 a second, the leader's zone was killed for 10 s. From 2 s after that, 13 of 28 seconds had p99 over 50 ms, and the worst 118.
[The journal](tail.md) says where the slowest payments wait.

`bench/across.py` makes such runs back to back on any hosts, and reports each with its stolen time, its busiest threads, its links and its [trace](../docs/monitoring.md#where-payments-wait).

```sh
python3 bench/across.py prepare runs --hosts hosts --program new=$PWD/tallow --program old=$PWD/tallow-old \
    {new,old},3,one-coin,170000,12 {new,old},3,wallet,45000,10 {new,old},3,one-coin,90000,40,lose-zone
python3 bench/across.py host runs --host THIS_HOST --out out    # on every host, with a copy of that folder
python3 bench/across.py report --detail out/results.jsonl       # on the first generator's
```

### Set-up

The machines were AMD EPYC (family 26) virtual machines, all with IFMA, in three zones 2 ms apart. Each zone had a sequencer
on 8 cores, one to four stores on 4 cores each, and a third of the **signing machines**: 8 cores with a signer and a gateway.
Twelve more 8-core machines ran generators, each against its own zone's gateways over TLS and HTTP/2.

**These machines were noisy.** Their traffic went through tunnels that use their own cores, and their hosts were overcommitted.
The hosts took from 1% to 17% of the bank's processor time, and up to half of one machine's. The same load on the same size gave very different tails, and the final build met the worst hosts, so
its figures cannot be told apart from theirs. Some noisy machines were swapped out between runs.

```sh
python3 bench/plan.py --tls TLS_FOLDER < hosts > bank.toml    # lines such as "a HOST signer:5 gateway:3"; then see operating.md
tallow load run --dir bank --url "$GATEWAYS" --http2 --streams 512 --connections 24 --rate 83333 --duration 1m \
    --retries 0.02 --rivals 0.005 --polls 0.05 --audit 0.01 --start-at "$START" --json g1.json    # on each generator
tallow load merge g*.json --json 24.json
python3 bench/scaling.py 3=3.json 6=6.json 12=12.json 24=24.json > scaling.svg
```

Arrivals were Poisson. Every signature's proof was checked, and the status of 0.2% to 2% of the spent coins.

### Runs

These are some good and some bad runs, of builds that differ in how often a busy connection [may write](scaling-out.md). Each pair is thousands of payments a second, and p99 in ms.

| Signing machines | Seconds | One-coin | Wallet-shaped |
|--:|--:|---|---|
| 3 | 6–10 | 230: 42, 270: 786 | 60: 36, 90: 146 |
| 6 | 5–10 | 440: 71, 400: 963 | 120: 96, 60: 135 |
| 12 | 5–10 | 500: 39, 780: 84, 1,000: 440 | 200: 90, 160: 136 |
| 18 | 60 | | 250: 55 |
| 24 | 5–12 | 1,000: 44 to 397 | 250: 56 to 2,441 |
| 24 | 60 | 1,000: 53, 68, 155 and 262. In a fifth run, the host took a third of the leader's time and 783 cleared. | |

The median was 21 ms in the best minute at a million. In it the signing machines were half idle, and the leader's one thread
was 60% busy. The audit after the wallet-shaped minute recounted 226 million records in 3 s, and passed.

Put the three sequencers on separate physical hosts and disks. When two of them stall in a sync together, so does the bank.

### Losing a zone

With 24 signing machines, at 500,000 one-coin payments a second spread over all gateways, every process in the
leader's zone was killed at 12 s and started again at 27 s. All 20 million payments cleared, 9,310 tries had to be repeated, no
promise was broken, and the audit passed. This was one run, with 6% stolen.

Each second's p99 was 54 to 115 ms before, 264 at the kill, 89 to 140 on two zones, and 47 to 151 while the zone caught up.

Every gateway thread connects to every signer, so those connections grow as the square of the bank's size. A bank of 117 nodes has run on one machine.

## What a gateway's connections cost in 0.4.0

A phone opens a connection for each payment, so the public certificate decides how many a gateway thread can serve. Use P-256. These are µs of CPU for a one-coin payment
on a new TLS 1.3 connection over HTTP/1.1, in three runs of `bench/connections.py new`. The servers ran at the same time on one core of a shared AMD EPYC virtual machine,
whose speed drifts by half.

| Certificate | Gateway | nginx 1.22, returning a fixed reply | Ratio | New connections a second for a thread |
|---|---|---|---|---|
| P-256 | 200, 261, 169 | 420, 635, 366 | 0.48, 0.41, 0.46 | About 5,000 |
| RSA-2048 | 438, 442, 746 | 626, 624, 1,060 | 0.70, 0.71, 0.70 | About 2,000, with AVX-512 IFMA |

Longer RSA keys cost several times as much again. [storms.md](../docs/storms.md#a-crowd-of-new-connections) shows a gateway that is offered more phones than it can serve.

On kept TLS connections, the median payment waited about 2 ms at 100 a second and 3 to 4 ms at 20,000, where p99 was 9 ms over HTTP/1.1 and 19 over HTTP/2. That is
`bench/ordinary.py --tls --seconds 6`, on 8 cores of a busy AMD EPYC virtual machine.

`bench/connections.py idle` holds [as many idle connections](../docs/protocol.md#limits) as a thread is said to, over TLS. None was lost in three runs of each kind.

| Idle connection | Resident memory | Threads for 400,000, by arithmetic |
|---|--:|--:|
| HTTP/1.1 | 9 KiB | 22 |
| HTTP/2 | 46 KiB | 34 |
| WebSocket with one subscription | 17 KiB | 22 |

An HTTP/1.1 connection is charged for the 30 KiB that it holds during a request. Those threads need not each have a core, but the process needs 20,000 open files for each. Leave room for phones, and for the loss of a zone.

## Commit f7c95966 against 0.4.0, incomplete

Release builds took turns on 8 cores of an EPYC without AVX-512, in runs of 4 s. The host was contended in one old run and two new ones, and the third new run did only the first row.
So these do not replace the manual's table. Rates are ceilings, in thousands a second.

| | 0.4.0: median (worst) | f7c95966, contended | f7c95966, quiet |
|---|--:|--:|--:|
| One-coin | 71.9 (66.5) | 61.7, the worse of two | 82.4 |
| Over HTTP/2 | 77.8 (66.2) | 83.9 | 98.4 |
| In binary batches of 64 | | 120 | 146 |
| Wallet-shaped | 17.6 (15.8) | 20.9 | 23.1 |
| In binary batches of 32 | | 20.4 | 30.5 |
| Invoices | 9.0 (7.7) | 14.9 | 20.9 |
| Stock wallets' locks | 12.1 (12.0) | 14.3 | 19.9 |
| Status of 5 coins | 81 (81) | 79 | 109 |

## Commit 4b31276b against 0.4.0

These are ceilings. All twelve processes of the bank ran on 8 cores of an AMD EPYC without AVX-512 IFMA, and the generator on the other 24. The two release builds took
turns for three runs of 4 s, each on a new bank. Only the new one has an archive. Rates are medians, with the worst run in brackets.

| | 0.4.0, thousands a second | Commit `4b31276b` | µs of CPU for each, then and now | Of which cryptography, now | Times 0.4.0's single requests |
|---|--:|--:|--:|--:|--:|
| One-coin, HTTP/1.1 | 73.9 (67.3) | 72.0 (69.4) | 102, 105 | 61 | 1.0 |
| Over HTTP/2 | 89.0 (85.6) | 89.6 (85.0) | 86, 85 | 54 | 1.0 |
| In binary batches of 64, HTTP/1.1 | | 108 (103) | 71 | 51 | 1.5 |
| Wallet-shaped | 20.9 (20.5) | 21.4 (21.2) | 371, 361 | 261 | 1.0 |
| In binary batches of 32 | | 24.8 (24.0) | 316 | 244 | 1.2 |
| Invoices | 9.6 (9.0) | 17.0 (16.6) | 797, 445 | 295 | 1.8 |
| Stock wallets' locks | 13.3 (12.6) | 16.8 (15.2) | 566, 443 | 297 | 1.3 |
| Status of 5 coins, to the nearest 10 | 80 (80) | 100 (100) | 80, 67 | 9 | 1.2 |

## Release 0.6.0 against 0.5.0

These are the most payments that an overloaded bank cleared, in thousands a second: the median of three runs of 6 s, with the worst in brackets. The bank had a file archive and 8 cores of an AMD EPYC
virtual machine without AVX-512 IFMA. The two commits took turns, and their ranges overlap. [The journal](cost-of-the-fixes.md) has the command and every run.

| | 0.6.0, at `cb5dcc67` | 0.5.0, at `6da1c039` |
|---|--:|--:|
| One-coin | 82.3 (78.7) | 86.9 (73.7) |
| Wallet-shaped | 25.8 (25.3) | 25.9 (23.7) |
| Invoices | 17.9 (17.2) | 19.5 (16.9) |

## Release 0.5.0 against 0.4.0

All twelve processes ran on 8 cores of an AMD Zen 3 virtual machine, which lacks AVX-512 IFMA, and the generator on the other 24, over loopback.
Rates are thousands a second: the median of three runs, with the worst in brackets.

The first two columns are rates that held with p99 within 50 ms, timed from when each request was due. Commits `d7ca816a` and `56e3d096` took turns, each run on a new bank, and only 0.5.0 had an archive.
A run that failed lowered the rate by 6%, and an easy pass raised it. [The journal](rate-within-50-ms.md#the-comparison) lists every run.

| | 0.4.0 | 0.5.0 | Times 0.4.0's single requests | Target | Run, s | Ceiling | At the floor |
|---|--:|--:|--:|--:|--:|--:|--:|
| One-coin, HTTP/1.1 | 41.0 (38.7) | 61.7 (58.2) | 1.5, in doubt | 1.5 | 60 | 84.7 (81.6) | 170 |
| Over HTTP/2 | 53.4 (50.4) | 67.4 (63.6) | 1.3 | 1.5 | 6 | 99.2 (90.5) | 200 |
| In binary batches of 64 | | 67.1 (63.3) | 1.6 | 2.5 | 6 | 134 (121) | 200 |
| Wallet-shaped | 14.0 (13.2) | 17.2 (16.2) | 1.2 | 1.3 | 60 | 25.0 (23.4) | 39 |
| In binary batches of 32 | | 13.9 (13.1) | 1.0 | 1.5 | 6 | 29.6 (28.5) | 40 |
| Invoices | 6.4 (6.0) | 13.3 (12.5) | 2.1 | 2 | 60 | 19.3 (17.1) | 35 |
| Stock wallets' locks | 6.8 (6.4) | 11.7 (11.1) | 1.7 | 2 | 6 | 19.5 (19.0) | 35 |
| Status of five coins | 65.3 (61.6) | 85.6 (80.7) | 1.3 | 2 | 6 | 108 (106) | 730 |

**Only invoices are shown to meet their target.** In the first row neither release reached its limit, and 0.4.0 was further from it, so the true gain is probably nearer the 1.2 of their ceilings.
Other tenants slowed the host during the runs of 6 s. A *ceiling* is what commit `6da1c039` cleared in 4 s of overload. The [*floor*](rate-within-50-ms.md#the-floors) counts only cryptography, bare sockets and storage.

With one-coin payments, the median wait is 2.5 ms (2.5) at 100 a second and 4.7 (5.0) at 20,000. In 0.4.0 it is 2.4 (2.4) and 4.7 (5.6).

## Release 0.5.0 on more cores

| Cores | 8 | 16 | 24 |
|---|--:|--:|--:|
| Ceiling of wallet-shaped payments over HTTP/2, at `56e3d096` | 26.0 (21.2) | 42.0 (41.6) | 56.5 (55.0) |

Three times the cores clear 2.2 times as much, since each does less as the machine fills. The generator had 8 cores, and was not the limit: its busiest thread stayed under 70%, and the bank kept 22 of its 24 busy.

## Release 0.5.0 against 0.1.0 and cdk-mintd

These ran on the same kind of machine, at another time. Tallow's rates are within 50 ms, in runs of 10 s. cdk-mintd has SQLite and no replicas, and is credited with all that it clears, however late.

| Payments a second | One-coin | Wallet-shaped |
|---|--:|--:|
| Tallow 0.1.0, commit `9f0ed4e` | 12,000 (11,300) | 2,200, in two runs |
| cdk-mintd 0.18.3 | 609 (536) | 291 (275) |

So 0.5.0 clears 5 and 8 times as many as 0.1.0, and about 100 and 60 times as many as cdk-mintd. Release 0.1.0 is [much faster with IFMA](#against-cdk-mintd).
