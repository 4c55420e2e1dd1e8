# Overload on one machine: every run

These runs are of builds before 0.5.0. [The manual](../docs/storms.md) sums them up.

A quarter of the wallet-shaped storm, on 16 cores without IFMA, with empty stores and on loopback, cleared in 16.7, 17.0 and 18.2 s. Its p99 was within 50 ms from 16, 16 and 17 s, and it gave 11,210, no and 3,979 503s.

## Starved parts

One part is slowed until it is the limit, and 3 or 10 times that limit is offered for 6 s. The targets are 90% of the best rate, no pause of a second,
and the usual p99 within 2 s. **On real processes only signers and the log's disks met them in every run.** Only the rows marked † are of today's [flow control](../docs/architecture.md#back-pressure).
Those, and the rows marked *, are from VMs that kept up with about 8,000 a second.

`bench/starve.py` runs a bank on five cores of an AMD EPYC VM. A role is starved by making its nodes share one core with busy loops. Before that, each bank
kept up with 15,000 wallet-shaped payments a second. The cells give each run, and a + means that it had not recovered when the measurement ended.

| Starved | Best, a second | % of it at 3 times | At 10 times | Slower recovery, s | Longest pause, s | Runs that met all |
|---|--:|---|---|---|--:|--:|
| Links, at 30 Mbit/s † | 1,900 | 96, 97, 100, 100, 100 | 100, 96, **89**, 98, **77** | 1, 1, 2, 1, 2 | 0.1 | 3 of 5 |
| The log's disks, at 1 MB/s | 3,800 | 97, 99, 99 | 97, 97, 99 | 2, 2, 2 | 0.1 | 3 |
| Signers * | 550 to 600 | 100, 99, 99 | 97, 100, 100 | 1, 1, 1 | 0.0 | 3 |
| Stores † | 2,400 to 2,700 | 100, 100 | **85**, 95 | 1, 1 | 0.1 | 1 |
| Stores' disks, at 2 MB/s | 2,600 to 3,100 | 94, 100, 100 | 100, **58, 59** | **4+, 4+, 3** | 0.0 | 0 |
| Sequencers | 2,300 to 3,800 | 93, 100, **70** | 100, **65**, 100 | **4+, 4+, 4+** | **4.0** | 0 |
| Gateways † | 1,900 to 2,800 | **77, 68** | **73, 67** | **4+, 4+** | 0.0 | 0 |

"Best" is the highest of three loads in a run, so noise counts against it. The gateways have a fortieth of a core each, and a burst brings them 1,500 HTTP/2 connections.
They cannot even refuse that much, so the burst's payments wait in their sockets. Those on older connections take up to 1.6 s. The [journal](bugs/load-1-a-starved-gateway-collapses.md) has the causes that we know.

The [simulator](../docs/testing.md#trials-under-load) holds each starved part to the same targets, at about 1,000 payments a second.

## Slow syncs and lossy links

A bank of twelve processes takes 4,000 wallet-shaped payments a second, which is about two thirds of what it can do. It shares eight cores of an AMD EPYC VM without IFMA with its load, and
with a relay between its zones. The fault lasts 18 s. The cells give three runs.

```sh
bench/lossy.py target/release/tallow --rate 4000 --seconds 18    # as root; add the flags below
```

| Fault | Flags | Cleared from the sixth second of the fault | 503s | Longest wait, s |
|---|---|---|---|---|
| Every sync takes 1 s | `--loss 0 --round-trip 2 --sync 1000` | All | 0 | 3.4, 3.3, 4.3 |
| 2% loss at 60 ms, on hosts with BBR | `--congestion bbr` | All | 0 | 0.7, 0.8, 0.6 |
| The same with only CUBIC | | 97% or more | **404**, 0, 0 | **2.8**, 1.7, 1.9 |

Where packets between zones are lost, load BBR on each host (`modprobe tcp_bbr`), and nodes will choose it. Without it a link spreads over many connections, and waits for the slowest of them.
Offered more than it can do, a bank with either fault [loses much of its rate](../README.md#known-issues).

## A crowd of new connections

For 15 s, one gateway is offered a multiple of the phones that it can shake hands with. Each has an address of its own, gives up after 2 to 10 s, and tries
again. Merchants pay 400 a second on 200 kept connections. The targets are 90% of the gateway's best, no failure and a p99 under 200 ms for merchants,
and prompt service for new phones within 2 s of the crowd's end. The best is what a second gateway clears from patient phones meanwhile, on the same core.

```sh
python3 bench/crowd.py target/release/tallow --control --threads 1
```

| P-256, one run each | Paid, % of the best | Merchants' p99, ms | Recovery, s |
|---|--:|--:|--:|
| 3 times, phones close | 99 | 22 | 0 |
| 3 times, phones vanish | 104 | 55 | 0 |
| 10 times, phones close | 90 | 36 | 0 |
| 10 times, phones vanish | 109 | 55 | 2 |

## Floods

One hostile client of [each kind](../docs/load.md#floods) floods a one-thread gateway. From the same address come 1,000 payments a second on 48 connections that are opened during the flood,
swaps of 128 coins on new connections, and a subscriber. The targets are no failure, a p99 of 200 ms and 1 GiB. Beside a flood of new connections, which cannot be told from a crowd, a large swap may take 1 s.

```sh
taskset -c 0-3 python3 bench/one_client.py target/release/tallow
```

The bank and both clients share those cores, without IFMA or TLS. These are p99s in ms, from one run of 6 s for each flood but the second row's three. No payment failed, and the gateway stayed under 480 MiB.

| Flood | Payments | Large swaps | Notices |
|---|---|---|---|
| The worst of twelve other kinds | 114 | 118 | 106 |
| unfinished-messages | **205, 230**, 171 | 983, 692, 465 | 75, 50, 35 |
| On two cores with `--arithmetic library`: none | 90 | **222** | 17 |
| There, the worst of forgeries, replays, resets and status | 177 | **1,802** | **430** |
| There, many-addresses | **680** | **549** | 11 |
