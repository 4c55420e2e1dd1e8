# Storms, crowds and floods in earlier releases

These runs were in [the manual](../docs/storms.md) until 0.5.0. Those at three and ten times capacity are of 0.2.0, as are others where the text says so. "Today" is the day of the run.

## The retry storms

Payments fall due at 50,000 a second, with a zone down and over 100 million records in each store. The target is to clear the backlog within 20 s
of the heal, and to have p99 within 50 ms from 5 s after that. **Only lost replies with one-coin payments met both**, in two runs of three.

- **Partition.** All wallets are cut off for 30 s. Then 200,000 TLS connections arrive at once, and send 150,000 payments a second, with a status
  poll for every five, until the backlog of 1.5 million is gone.
- **Lost replies.** Connections stay open, replies are lost for 10 s, and each of those requests is then sent three times.

Either takes 15 s at best, and to clear in 20 s the bank must do 125,000 a second. Times run from the heal, in each of three runs.

| Storm | Shape | Backlog cleared, s | p99 within 50 ms from, s | 503s |
|---|---|---|---|--:|
| Partition | One coin | **20.4, 20.5, 21.2** | **Never, 26, 26** | 0 |
| | Wallet (5 in, 5 out) | **35.8, 35.8, 37.2** | **Never** | 1.4 to 1.6 million |
| Lost replies | One coin | 15.2, 15.3, 15.2 | **21**, 14, 15 | 0 |
| | 7 in, 6 out, over HTTP/2 | 18.0, 19.5, 18.2 | **Never** | 0 |
| | The same on 4,480 HTTP/1.1 connections, once | **22.5** | 26 | 0 |

![Payments cleared and p99 in each second of a partition's storm](storm.svg)

The first three seconds after a partition go on handshakes. Once a backlog has cleared, p99 is what it was before: 30 to 60 ms with one coin, and
40 to 70 with seven. So one second over 50 ms often decides the second column. New payments stop 27 s after the heal, which flatters longer times.

The gateways' machines are the limit, and mostly through their network. Each packet passes through a process in user space. Of a machine's three cores
the signer had 0.7, its two gateways about 0.5, that process and the kernel most of the rest, and the host took back 0.5. Stores and sequencers were at least about half idle.
With all three zones up, 0.2.0 cleared the partition in 16 s for both shapes. The [journal](starved-parts.md#the-storms) has what we tried.

The machines were AMD EPYC VMs with IFMA on shared hosts, in zones 2 ms apart. The runs above used the last layout, at about commit b744c5b, with 14 load VMs of three cores.
That commit kept a backlog from the signers of other busy gateways. Without that rule, as today, one run of the wallet-shaped partition took 39 s.

| Layout | In each zone, of 32 cores |
|---|---|
| large | An 8-core VM for the sequencer and the store; three 8-core VMs, each with a signer and two gateways of two threads |
| small | A 3-core VM for the sequencer; a 5-core VM for the store; eight 3-core VMs, each with a signer and a gateway of two threads |
| storm | A 3-core VM for the sequencer; two 4-core VMs for stores; seven 3-core VMs, each with a signer and two gateways of one thread |

```sh
storm="python3 bench/storm.py --tallow tallow --bank bank --host $HOST"
$storm machine --full-store full_store --data /var/lib/tallow --payments 102000000    # on each host of the bank
$storm load --hosts "$LOAD_HOSTS" --out reports \
    "storm --rate 50000 --duration 60s --cut-at 3s --cut-for 30s --polls 0.2 --shape wallet --storm-connections 200000 --audit 0.02" \
    "storm --rate 50000 --duration 40s --cut-at 3s --cut-for 10s --lose-replies --resend 3 --shape seven-six --http2 --connections 784 --streams 16 --audit 0.02" \
    "run --rate 50000 --duration 25s --phones 0.2 --merchants 400000 --connections 5600 --audit 0.02"
```

### Idle merchants and phones

The same bank, with its zone down. The target for p99 is 50 ms, and is **missed**. Every payment cleared and no merchant lost a connection.
A gateway held 14,300 merchants, and peaked at 192 MiB in all these runs.

| Load | Payments a second | p99, ms | On kept connections | On new ones |
|---|--:|---|---|---|
| 400,000 idle merchants, and a fifth of payments on new connections | 50,000 | 59, 75, 73 | 55, 69, 66 | 69, 88, 87 |
| The same, wallet-shaped, once | 50,000 | 129 | 122 | 146 |
| Every payment on a new connection, once | 25,000 | 86 | | |
| | 40,000, of which it kept up with 38,800 | 864 | | |

We did not search for the best rate on new connections, or check whether the generators' machines limited the last row.

### Sizing gateways for a storm

- A connection takes a file descriptor, so raise the hard limit on open files or run more gateways. These VMs allowed 20,000 a process.
- [Sizing](../docs/sizing.md#gateways) gives what a new connection costs, and how many a thread holds.
- If each machine can pass only so many packets, use more and smaller ones. A request and its reply take three or four.
- Raise `net.core.somaxconn`, which caps how many connections can wait to be accepted.

## Faults at peak

In 0.2.0, the bank takes 50,000 payments a second over 36,000 TLS connections. The target is that no payment stalls for more than 500 ms. It
was met in the runs below, but not in [later ones](failures-at-peak.md#the-tables-of-those-runs), where that release took up to 2.4 s. First, on the large layout, processes got SIGKILL or SIGSTOP and were back 3 or 4 s later. The plot ends with a zone killed.

![Payments cleared and p99 in each second, through five faults](faults-at-peak.svg)

p99 / p99.9 in ms, of the payments that fell due in each second. The fault comes between the second and third columns.

| Fault | Shape | −2 s | −1 s | +1 s | +2 s | +3 s | Slowest |
|---|---|--:|--:|--:|--:|--:|--:|
| Leader killed | one coin | 36 / 42 | 100 / 119 | 95 / 117 | 33 / 45 | 22 / 27 | 126 |
| | wallet | 36 / 53 | 67 / 76 | 46 / 70 | 21 / 26 | 23 / 28 | 87 |
| Signer killed | one coin | 29 / 37 | 26 / 34 | 45 / 53 | 30 / 38 | 32 / 44 | 57 |
| | wallet | 26 / 91 | 26 / 30 | 24 / 27 | 28 / 40 | 26 / 34 | 124 |
| Signer paused | one coin | 31 / 39 | 28 / 187 | 47 / 168 | 23 / 30 | 28 / 42 | 202 |
| | wallet | 28 / 35 | 31 / 180 | 26 / 156 | 34 / 41 | 29 / 37 | 204 |
| Store killed | one coin | 25 / 30 | 35 / 44 | 26 / 30 | 27 / 31 | 27 / 34 | 52 |
| | wallet | 23 / 28 | 31 / 58 | 22 / 28 | 24 / 50 | 22 / 45 | 66 |

No client saw an error in those. Then, on the small layout, every process in the leader's zone was killed, in the middle of a second:

| Shape | Second before | That second | Second after | Slowest |
|---|--:|--:|--:|--:|
| One coin | 38 / 57 | 229 / 274 | 31 / 43 | 338 |
| | 51 / 63 | 259 / 324 | 67 / 113 | 457 |
| Wallet | 31 / 87 | 283 / 354 | 47 / 78 | 401 |
| | 91 / 141 | 301 / 371 | 75 / 135 | 420 |

About 1,000 requests were at the dead gateways and were sent again, and 12,000 connections moved to the others. Two things are up to
the client. One whose pool does not notice that idle connections have closed draws one dead one after another, and its slowest payment
took 1.1 s. And a zone that falls silent closes nothing, so its own clients wait for their timeout, or for a load balancer.

## Three and ten times capacity

A small bank on one 8-core AMD EPYC VM takes a steady load of about half its capacity, and bursts on top. The bursts
also retry their 503s. [experiments/gateway](../experiments/gateway/README.md) has the commands. The runs of a row were on two VMs.

| Limit | Offered | Cleared a second | Of the best, in each run | Recovered after | Gateways' memory |
|---|--:|--:|--:|--:|--:|
| One core for all but the gateways | 3 times | 19,000 to 22,500 | **85**, 92, 94, 97 and 97% | | |
| | 10 times | 20,200 to 23,000 | **89.7**, 91, 96, 98 and 100% | 2 s; once **3 s** | 401 to 476 MiB |
| Signing: about 1,300 payments a second each | 3 times | 3,700 to 3,800 | 91 and 100% | 1 s | 130 MiB |
| | 9 times | 3,600 to 4,200 | 97 and 100% | 1 s | 148 MiB |

The targets are 90% and 2 s. Both are met with signing as the limit. On one core, one run in five **missed** the first and another the second.

In the first two rows, three loads took four turns of 5 s each in one run, and "best" is the load that keeps the bank full with few enough
requests in flight that it need shed none. The VM's cores run slower while the others are busy with retries: in the run that missed, a fixed loop
on the bank's core took 14% and 8% longer. In the last two rows each burst was a run of 10 s, and "best" is the highest among a VM's runs.

Memory is the peak of three gateways together. It is within 15% of that after the first turn of each load.
"Recovered" is the first second after the burst in which the steady load's p99 is within 50 ms. A burst that is only a little too
much can leave up to two seconds of work waiting, and took up to 3 s to pass.

## A crowd of new connections

For 15 s, one gateway is offered a multiple of the phones that it can shake hands with. Each has an address of its own, gives up after 2 to 10 s, and tries
again. Merchants pay 400 a second on 200 kept connections. The targets are 90% of the gateway's best, no failure and a p99 under 200 ms for merchants,
and prompt service for new phones within 2 s of the crowd's end. They were met in 67 of 72 runs, and no merchant lost a request in any.

```sh
python3 bench/crowd.py target/release/tallow --control --threads 1
```

The best is what a second gateway clears from patient phones in the same seconds, on the same cores. So a thread has half a core, or a quarter in the
cells marked *, which add `--gateway-cores 1` so that the other cores can play the crowd. The machines were AMD EPYC VMs on shared hosts, and traffic was on loopback.

| Key | Threads | Times | Paid, % of the best: phones close | Phones vanish | Merchants' worst p99, ms | Recovery, s |
|---|--:|--:|---|---|--:|---|
| P-256 | 1 | 1.3 | 98, 98, 96 | 102, 100, 101 | 35 | 0 |
| | | 3 | 97, 96, 98 | 101, 98, 99 | 38 | 0 |
| | | 10 | 99, 95, 94 | 99, 98, 99 | 51 | 0 |
| | 2 | 1.3 | 96, 93, 100 | 101, 100, 98 * | 52 | 0 |
| | | 3 | 97, 98, 97 * | 100, 101, 99 | 73 | 0 |
| | | 10 | 91, 96, 97 * | 97, 96, 98 * | 97 | 0 or 1, but **6** in two runs |
| RSA-2048 | 1 | 1.3 | 95, 92, 95 | 95, 96, 94 | 28 | 0 |
| | | 3 | 96, 97, 97 | 98, 98, 96 | 30 | 0 |
| | | 10 | 100, 99, 99 | 97, 99, 98 | 27 | 0 |
| | 2 | 1.3 | 97, 98, 98 | **Just under 90**, 99, 100 | 28 | 0 or 1 |
| | | 3 | 100, 100, 101 | 102, 100, 101 | 34 | 0 |
| | | 10 | 100, 101, 101 | 101, 99, 100 | 33 | 0 |

The five runs that **missed**:

- In two, a new phone was slow some seconds after the crowd had gone. Its [repeated hellos](crowd.md#phones-that-vanish) still come in bursts then.
- In one, the machine sped up, and the crowd was no larger than the best.
- In two, with P-256, two threads and three times as many phones that vanish, two idle merchants were evicted and their new connections timed out.
  The gateway had 20,000 open files in all, half of what [two threads need](../docs/sizing.md#gateways). A connection that has paid twice outlasts a crowd's idle ones, but these runs
  begin before every merchant has.

## Floods

One hostile client of [each kind](../docs/load.md#floods) floods a one-thread gateway. From the same address come 1,000 payments a second on 48 kept
connections, swaps of 128 coins on new connections, and a subscriber. The payments' connections are opened during the flood, so their p99 includes that.
The targets are no failure, 200 ms and 1 GiB. Beside a flood of new connections, which cannot be told from a crowd, a large swap may take 1 s. Figures in bold **miss** them.

The bank and both clients shared four cores of an AMD EPYC virtual machine with IFMA, without TLS, and such banks filled its other 28 cores. The build had no LTO.
These are p99s in ms, in three runs of 10 s. No payment failed. The rows marked * are of an earlier commit, on another machine, where every flood met the targets.

```sh
taskset -c 0-3 python3 bench/one_client.py target/release/tallow
```

| Flood | Payments | Large swaps | Notices | Gateway's peak, MiB |
|---|---|---|---|--:|
| none | 9, 11, 11 | 17, 43, 26 | 3, 7, 9 | 33 |
| unfinished-bodies | 36, 35, 34 | 59, 81, 98 | 26, 27, 24 | 155 |
| unread-replies | 94, 35, 37 | 110, 71, 72 | 29, 23, 28 | 209 |
| unfinished-messages | 196, **520**, 162 | 983, **1,393**, **1,044** | 46, 45, 51 | 438 |
| unread-large-replies * | 21, 21, 20 | 37, 28, 32 | 13, 14, 12 | 474 |
| replays * | 15, 14, 14 | 57, 54, 48 | 8, 9, 11 | 114 |
| large-replays * | 14, 15, 13 | 30, 22, 36 | 7, 8, 7 | 103 |
| junk | 17, 17, 14 | 33, 28, 37 | 13, 9, 7 | 112 |
| junk-by-proxy | 28, 29, 29 | 28, 45, 35 | 9, 11, 12 | 35 |
| forgeries * | 14, 14, 13 | 34, 31, 26 | 8, 9, 7 | 53 |
| forgeries-by-proxy * | 24, 22, 27 | 48, 47, 45 | 12, 14, 17 | 50 |
| sig-all * | 8, 6, 5 | 10, 11, 25 | 2, 1, 1 | 42 |
| melts * | 7, 5, 7 | 9, 24, 24 | 1, 1, 1 | 34 |
| many-addresses * | 13, 14, 13 | 25, 28, 34 | 7, 8, 8 | 54 |
| slow-headers | 21, 27, 21 | 41, 51, 41 | 12, 16, 12 | 613 |
| idle-connections | 15, 15, 14 | 41, 38, 42 | 7, 7, 10 | 79 |
| reconnections | 18, 18, 20 | 66, 51, 38 | 10, 9, 14 | 32 |
| resets * | 13, 13, 13 | 36, 47, 41 | 9, 8, 6 | 110 |
| pipelining, two runs | 21, 25 | 75, **2,097** | 13, 13 | 150 |
| status | 41, 36, 38 | 87, 198, 84 | **236**, 80, 96 | 112 |
| subscriptions | 24, 30, 27 | 50, 72, 54 | 27, 39, 39 | 122 |

Pipelining and status had the machine to themselves, and a third run of pipelining was cut off before it ended. When both ran at once, beside the other banks, payments took up to **1.5 s** and large swaps **6.4 s**.

### On slow signers

The same, on two cores and with `--arithmetic library`. These floods **miss** the target by far.
The figures are of commits that treat suspects as this one does.

| Flood | Payments' p99, ms |
|---|---|
| none | 41 to 82 |
| forgeries, six runs | **5,079 to 6,226** |
| forgeries-by-proxy | **3,899 to 4,850** |
| many-addresses | **5,472 to 6,554** |
| resets | **4,751 to 5,210** |
| replays, six runs | **1,114 to 4,194** |
| large-replays | **3,375 to 3,555** |
| status | **3,506 to 4,030** |
