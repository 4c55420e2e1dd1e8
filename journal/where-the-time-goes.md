# Where the time goes at full size

## The question

The peak is 300,000 requests a second, which take the bank and its generators more than 32 cores. So one machine cannot say where a payment's time goes at that size, how far it is from what the
machines allow, or what gives way first above it. The smallest bank that can is the target's own with its third zone down: 64 cores, their stores, and one machine that founds the third zone.

## Before batches and the new flow control

**The bank ran at its limit, with six times the least processor time that the work needs.** Its signing machines were busy, so each must be given less to do. A typical payment took three times as long as a bare pipeline
of the same hops, and that pipeline alone was far over the target of 50 ms.

This is the best of three runs of the peak: 50,000 payments a second, half of them invoices, with 250,000 status queries, for 20 s. The other two [collapsed](#past-the-limit). The program is a release build of 334f294a.

| | Typical | Slowest 1% | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|--:|--:|
| **A million payments, offered over 20 s:** seconds until a generator's last answer | | | 20.4 | 20.4 | 20.4 | 20.1 |
| The same, offered over 10 s | | | 19.5 | 20.1 | 20.1 | 10.1, or 1.3 if all came at once |
| **One payment, in ms,** from when it was due | 168 | 770 | | | | 54 and 279 |
| Of that, inside the bank | 147 | 317 | 139 | 167 | 197 | |
| Queued at the gateway, or failed over | 3 | 35 | 2 | 6 | 19 | 0 |
| To the signer and back | 19 | 31 | 17 | 26 | 49 | 0 |
| Decoding and verifying coins | 29 | 39 | 29 | 31 | 32 | Under 0.1 |
| To the stores and back, and in them | 21 | 41 | 20 | 22 | 24 | One round trip |
| Verifying locks | 11 | 20 | 11 | 11 | 13 | Under 0.1 |
| To the leader and back | 22 | 53 | 21 | 23 | 25 | One round trip |
| Committing | 23 | 70 | 22 | 25 | 27 | One round trip and a sync |
| Signing | 19 | 28 | 19 | 20 | 21 | Under 0.1 |

For a hop, a machine's figure is the typical payment's at each of the 28 gateways. "Slowest 1%" is their mean inside the bank, and the 99th percentile from outside. A row that joins hops adds their quantiles.

| Percent of the cores | Computing | System calls | Packets, outside our processes | Stolen by the host | Idle | Threads awaiting a core | Disk busy, % of the time | Our µs a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 14 signing machines | 35 | 9 | 26 | 12 | 18 | 45 | 1 | 508 |
| 4 stores | 19 | 7 | 14 | 22 | 39 | 16 | 8 | 85 |
| The leader | 6 | 8 | 22 | 35 | 29 | 10 | 30 | 12 |
| Its follower | 5 | 6 | 22 | 25 | 42 | 4 | 45 | 9 |
| 10 generators | 26 | 7 | 19 | 13 | 36 | 7 | 0 | 270 |

The first five columns add up to 100. They cover the 20 s, which is all but the last 0.4 s of the run.

**What they waited for.** A signing machine had 1.8 threads waiting for a core on average. A payment's arithmetic is about 0.2 ms, so its 59 ms in decoding, verifying and signing are nearly all queues and batches.
Stores and sequencers waited for the signers.

**Why the last were last.** The two slowest gateways shared a machine whose host stole 50% of its time, and they had a tenth less work than the mean. The next had lost 23%. At a tenth of the load, the slowest had lost 68%.
So the tail among machines comes from slow hosts, and not from uneven work or a fault.

### How the limits were counted

- **Processor time.** With IFMA, the fewest field products, one read and one write of a socket, and the hashes come to 48 µs for a wallet payment, 55 for an invoice and 10 for a status query. That is 102 µs for a payment of the peak
  with its five queries, against the 614 that we used. A million take 1.3 s on the bank's 80 cores. The curve's part takes tables and inversions to be free, so nothing reaches it.
- **Waits.** During each run, [datagrams](../bench/across_floor.py) took a payment's hops between the same machines, with one sync, at a higher priority than the bank. They share the tunnels with the bank's packets, so load slows them too.
  At a tenth of the peak the bank had a median of 17 ms and a p99 of 131, and the bare pipeline 16 and 117. So **a lightly loaded bank is within 1.2 times the floor, and no design with these hops meets 50 ms on these machines.**

### Past the limit

| Traffic | Offered, thousands a second | Cleared | Median, ms | p99, ms | The bare pipeline's | Millions of 503s | Half, 90% and all generators done, s |
|---|--:|--:|--:|--:|---|--:|---|
| The peak's mix, 10 s | 5 | 5.0 | 17 | 131 | 16, 117 | 0 | 10.0, 10.1, 10.1 |
| The peak, 20 s | 50 | 49.0 | 168 | 770 | 54, 279 | 0.14 | 20.4, 20.4, 20.4 |
| | 50 | 39.2 | 160 | 6,193 | 35, 257 | 1.4 | 20.9, 25.6, 25.6 |
| | 50 | 38.4 | 946 | 4,784 | 185, 622 | 7.3 | 23.8, 26.0, 26.0 |
| Its mix, 10 s | 70 | 33.5 | 2,245 | 6,947 | 75, 533 | 10 | 16.6, 20.8, 20.8 |
| | 100 | 49.7 | 3,293 | 8,978 | 35, 225 | 15 | 19.5, 20.1, 20.1 |
| Wallet payments alone, 8 s | 200 | 99.0 | 2,458 | 9,896 | 34, 171 | 2.9 | 15.9, 16.2, 16.2 |
| One-coin payments in batches of 64, 10 s | 1,000 | 423 | 5,177 | 18,743 | 46, 171 | 59 | 23.4, 23.6, 23.6 |

No answer was wrong, and every audit passed. In all runs but the first two and the last, some generator was fully busy with refusals and its sends were up to 8 s late, so those waits are not the bank's alone.

Three things give way.

1. **Refusals.** Once the bank is behind, its clients send each refused request again, and a signing machine's cost rises from 508 µs a payment to as much as 828.
2. **Detours.** Gateways send work to other machines' signers although all are equally full. The hop to the signer takes 0.5 ms under a light load and 13 to 21 ms here.
3. **Status queries and invoices** halve what the same machines clear of plain wallet payments.

Signing machines also stayed 10% to 20% idle while threads waited for a core. We meant to compare four computing threads with two, twice each. Two of those runs ended when a host's script stopped, and we had not fetched its log.
The other two left 18% and 20% idle, so that is unexplained.

### The machines

They were 31 AMD EPYC VMs of 4 cores with IFMA, on shared hosts that stole 13% to 19% of the bank's time. Packets pass through tunnels on the same cores. Each of two zones had a sequencer, two stores, seven machines with
`signer:2 gateway:1 gateway:1`, and five generators. There was no archive. The generator was a `fast` build of 5c9cdc44. It took 27 core-hours.

```sh
python3 bench/across.py prepare runs --hosts hosts --program new=/opt/tallow \
    "--load=--http2 --streams=4096 --retries=0.02 --rivals=0.005 --hot=0.002 --audit=0.01" new,15,peak,50000,20,zone-down,--connections=14
python3 bench/across.py report --detail results.jsonl    # once every host has run its part
```

## With gateways that hold requests

**The questions.** Refusals and detours gave way first. Gateways now hold what they used to refuse, and status queries travel in batches. Does the peak still collapse in two runs of three, and what gives way now?
Packets took a quarter of the signing machines, so do half as many machines of twice the size clear more? These runs have an archive too.

**The peak no longer collapses: six runs of six cleared it, five of them at over 98%. Its p99 was 150 to 430 ms, or 1.9 to 3.5 times a bare pipeline's.** The machines were half as many, twice as large and less noisy than before,
so the gain is not the program's alone. The program is a release build of ebb3ac4a. This table is the worse of the two runs with one signer on each machine in which the bare pipeline ran.

| | Typical | Slowest 1% | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|--:|--:|
| **A million payments, offered over 20 s:** seconds until a generator's last answer | | | 20.1 | 20.1 | 20.1 | 20.0 |
| **One payment, in ms,** from when it was due | 46 | 311 | | | | 19 and 148 |
| Of that, inside the bank | 38 | 184 | 35 | 75 | 75 | |
| Queued at the gateway, or failed over | 0 | 11 | 0 | 2 | 2 | 0 |
| To the signer and back | 6 | 34 | 5 | 28 | 28 | 0 |
| Decoding and verifying coins | 6 | 20 | 6 | 8 | 8 | Under 0.1 |
| To the stores and back, and in them | 7 | 48 | 7 | 13 | 14 | One round trip |
| Verifying locks | 1 | 9 | 1 | 2 | 2 | Under 0.1 |
| To the leader and back | 7 | 38 | 7 | 10 | 10 | One round trip |
| Committing | 5 | 5 | 5 | 5 | 5 | One round trip and a sync |
| Signing | 4 | 19 | 4 | 6 | 6 | Under 0.1 |

| Percent of the cores | Computing | System calls | Packets, outside our processes | Stolen by the host | Idle | Threads awaiting a core | Disk busy, % of the time | Our µs a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 signing machines | 29 | 7 | 18 | 15 | 32 | 20 | 1 | 403 |
| 4 stores | 13 | 6 | 13 | 11 | 57 | 6 | 5 | 60 |
| The leader | 9 | 7 | 26 | 3 | 54 | 5 | 16 | 13 |
| Its follower | 5 | 8 | 19 | 9 | 59 | 2 | 26 | 10 |
| 6 generators | 17 | 6 | 12 | 11 | 55 | 3 | 0 | 220 |

A payment with its queries took 486 µs, against the least of 102. **The machines mostly waited, for the slowest hosts.** The three slowest gateways were on hosts that stole 43% and 48% of their time.
Their signers shed work to other machines, but the gateways kept their full share, since clients spread requests without regard to delay. In the run whose one noisy host was in the first zone, the second zone's p99 was 54 to 57 ms and the first's 188 to 214.
Two generators' own hosts lost up to 35%, and that wait counts too.

| Signers on an 8-core machine | Traffic | Offered, thousands a second | Cleared | Median, ms | p99, ms | The bare pipeline's | Stolen, % |
|---|---|--:|--:|--:|--:|---|--:|
| One, of 5 threads | The peak's mix, 10 s | 5 | 5.0 | 13 | 33 | Not run | 3 |
| | The peak, 20 s | 50 | 49.3 | 29 | 156 | Not run | 5 |
| | | 50 | 49.7 | 46 | 311 | 19, 148 | 12 |
| | | 50 | 49.7 | 53 | 225 | 23, 119 | 13 |
| | Its mix, 10 s | 70 | 69.4 | 105 | 250 | 21, 80 | 8 |
| | Wallet payments alone, 8 s | 160 | 159.2 | 39 | 123 | 16, 57 | 7 |
| | One-coin payments in JSON batches of 64, 10 s | 1,000 | 564 | 1,368 | 9,110 | 22, 140 | 5 |
| Three, of 2 threads | The peak, 20 s | 50 | 49.7 | 43 | 150 | 21, 67 | 9 |
| | | 50 | 47.9 | 58 | 430 | 25, 124 | 12 |
| | | 50 | 49.6 | 37 | 305 | 17, 155 | 11 |
| | Its mix, 10 s | 90 | 61.6 | 844 | 3,801 | 29, 101 | 8 |
| | One-coin payments in JSON batches of 64, 10 s | 1,000 | 627 | 1,040 | 5,341 | 38, 154 | 9 |

No answer was wrong, and every audit passed. What gives way now:

1. **A gateway on a slow host** keeps its share of the requests.
2. **A signer's main thread** was 70% to 78% busy at the peak, while its five computing threads used one core between them. Three signers on a machine cost 18% more for each payment, and were no quicker.
3. **The first second** had a p99 of 328 to 614 ms, since the bank starts cold.
4. **Batches in JSON.** Gateways used as much processor time as signers, and the 56 signing cores cleared 564,000 a second. The 990,000 of 0.5.0 were in binary batches, which we did not send here.

The hosts were 22 AMD EPYC VMs with IFMA. Each of two zones had a sequencer, two stores, three 8-core machines with `signer:5 gateway:2 gateway:2`, one 4-core machine with `signer:3 gateway:2`, and three 8-core generators.
One more ran SeaweedFS, with `at_risk = "unlimited"`. The runs were `new,9,peak,50000,20,zone-down,--connections=28` and the like, with `--archive`. They took 31 core-hours.

### Faults, the storm and binary batches

**The questions.** One machine shows the waits in a zone's failure only at a twentieth of the peak. Does a bank of three whole zones hold no payment for over 500 ms when its leader's zone is killed or frozen at the peak?
Does the storm still clear in 20 s, now that gateways hold requests? Do six signing machines clear a million a second in binary batches?

These ran once each, unless two figures are given. Each of three zones had the machines above and two generators. The program was the same, no answer was wrong, and they took 20 core-hours.

| Case | Target | Measured |
|---|---|---|
| The peak with no fault, longest wait in two spells of 2 s | | 140 and 350 ms |
| Its leader's zone is killed for 4 s, twice | 500 ms | At most 238 ms, and 287 as it returns |
| That zone is frozen for 4 s, twice | 500 ms | 395 and **598** ms, and at most 410 as it returns |
| The storm of wallet payments, with a zone down | 20 s | **28.6 s** |
| A million one-coin payments a second in binary batches, on six 8-core machines | 50 ms | 992,000 and 973,000, with a p99 of **438** and **434** ms |
| The same on nine | | 995,000, with a p99 of 101 ms |

The storm was back to its usual rate after 21 s, and signing machines were at most three quarters busy. The rest of the time went to stragglers: 42,590 connections and 14,443 requests timed out.

## With fewer detours and warm starts

**The questions.** On the same machines, by turns, what do those two changes gain at the peak? Would a balancer that prefers idle gateways remove the tail of a slow host? Were the storm's stragglers lost packets, or the gateways' doing?

**Both help, and the balancer helps again.** The new program is a release build of 1dd718e5, which also has the stores' and the engine's gains up to then. The machines were laid out as for the faults, with the third zone down. Each run was the peak for 15 s.
The hosts stole 11% to 21% of the time, against 5% to 13% in the first runs, so only the rows of this table can be compared.

| Three runs, by turns | Cleared, thousands a second | Median, ms | p99, ms | Stolen, % |
|---|---|---|---|---|
| ebb3ac4a | 49.5, 47.2, 46.8 | 137, 238, 291 | 635, 692, 1,704 | 13, 20, 20 |
| 1dd718e5 | 48.8, 49.3, 49.5 | 122, 130, 111 | 467, 602, 336 | 18, 16, 21 |
| The same, with `--least-busy` | 49.5, 49.5, 49.7 | 77, 129, 62 | 293, 408, 166 | 14, 20, 11 |

The balancer's runs had less stolen time in two rounds of three, so some of its gain may be the hosts'. We have no table of phases and no bare pipeline for these runs: the first generator's files were too large to fetch, and we had released the machines before we saw that.

**The storm took 53.7 s,** in one run of 1dd718e5 on these noisier hosts. Lost packets explain at least the stragglers. Gateways' hosts sent 2% to 4% of their segments again, and generators' hosts 5% to 13%. No listening queue overflowed, and no gateway closed a connection to make room.
The generator with the most retransmissions had 28,724 of the 30,383 connections that timed out. But the bulk was slow too, at about 32 s, while one of the six large signing machines lost up to two thirds of its time. We have not run 0.6.0 on the same hosts, so a regression is not ruled out.

These runs took 34 core-hours.

## Against release 0.6.0

**The questions.** Is the slow storm a regression, or the hosts' doing? Only both releases by turns on the same hosts can tell, since one machine loses no packets and cannot hold 200,000 connections beside the load.
And what does the whole release gain at the peak, and where does the time go now?

**At the peak 0.7.0 holds where 0.6.0 collapses, but its p99 is 2.5 to 13 times the bare pipeline's.** The programs are release builds of adb2ad5f and f9ea6dea, under one build of the generator.
The hosts are the 22 of the last layout, all with IFMA, and the third zone is down. Each run is the peak for 15 s. The hosts stole 14% to 16% of all time, and 45% to 57% of the worst one's. No answer was wrong, and every audit passed.

| Three runs, by turns | Cleared, thousands a second | Median, ms | p99, ms | The bare pipeline's p99 | 503s | Our µs a payment |
|---|---|---|---|---|---|---|
| 0.7.0 | 49.5, 45.7, 49.5 | 143, 216, 117 | 913, 2,245, 348 | 117, 171, 139 | 0, 0, 78 | 621, 634, 617 |
| 0.6.0 | 30.3, 32.4, 45.5 | 2,425, 1,409, 401 | 8,290, 7,012, 1,851 | 120, 121, 144 | 12.5 million, 17.2 million, 20,932 | 940, 956, 664 |

This is the worst of the three runs of 0.7.0.

| | Typical | Slowest 1% | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|--:|--:|
| **750,000 payments, offered over 15 s:** seconds until a generator's last answer | | | 15.2 | 16.4 | 16.4 | 15.0 |
| **One payment, in ms,** from when it was due | 216 | 2,245 | | | | 41 and 171 |
| Of that, inside the bank | 123 | 313 | 122 | 164 | 169 | |
| Queued at the gateway, or failed over | 8 | 35 | 9 | 12 | 15 | 0 |
| To the signer and back | 13 | 15 | 14 | 15 | 15 | 0 |
| Decoding, and verifying coins and locks | 19 | 23 | 20 | 21 | 22 | Under 0.1 |
| To the stores and back, and in them | 24 | 42 | 25 | 41 | 43 | One round trip |
| To the leader and back | 24 | 70 | 24 | 33 | 34 | One round trip |
| Committing | 19 | 110 | 19 | 25 | 26 | One round trip and a sync |
| Signing | 15 | 18 | 15 | 17 | 18 | Under 0.1 |

| Percent of the cores | Computing | System calls | Packets, outside our processes | Stolen by the host | Idle | Threads awaiting a core | Disk busy, % of the time | Our µs a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 signing machines | 37 | 7 | 15 | 13 | 28 | 26 | 1 | 530 |
| 4 stores | 17 | 6 | 12 | 19 | 46 | 13 | 8 | 80 |
| The leader | 7 | 9 | 21 | 36 | 27 | 11 | 24 | 14 |
| Its follower | 6 | 6 | 18 | 1 | 70 | 1 | 15 | 10 |
| 6 generators | 15 | 4 | 9 | 15 | 57 | 2 | 0 | 204 |

**Why the last were last.** One generator's host lost 61% of its time, and that generator's p99 was 2,621 ms. The other five had 557 to 676. The two slowest gateways shared a host that lost 36%, and so did the leader's.

**What stands in the way.**

- The hosts. The bare pipeline's median alone is 32 to 41 ms, so no design with these hops has a p99 of 50 here.
- The signers' main threads. On the 8-core machines they were up to 85% busy, while the machines were a quarter idle. Every hop's reply waits for that thread, which is why even decoding and signing take 15 to 19 ms.
  [Lanes](lanes.md) remove it, and gained nothing on a machine whose cores are all busy. We have not tried them on this layout, where they should.
- Processor time: six times the least of 102 µs.

**The storm** is in [load-10](bugs/load-10-the-storm-has-stragglers.md). These runs and the first pair of storms took 34 core-hours.

## Towards 0.8.0

**The questions.** The gateway's queue is new, and `at_risk = 0` is now what examples write. What do those do to the peak, and which hop and which thread should the work on speed begin with?
The peak takes more than 32 cores, so it ran on the 22 hosts of the last layout.

### Before the work on speed

**A typical payment takes 2.3 to 2.7 times the bare pipeline, and most of the excess is spent waiting beside idle cores.** The programs are release builds of 7c5b8034 and e622cbd6, under the generator of the first.
All hosts had IFMA, the third zone was down, and each run was the peak for 15 s. `at_risk` was 10¹² unless the row says otherwise. No answer was wrong, and every audit passed. The runs took 15 core-hours.

| Runs, in order | Cleared, thousands a second | Median, ms | p99, ms | The bare pipeline's | Stolen: all, and the worst host, % | Our µs a payment |
|---|--:|--:|--:|---|---|--:|
| 7c5b8034 | 47.1 | 67 | 541 | 26, 281 | 13, 52 | 602 |
| e622cbd6 | 49.5 | 60 | 522 | 26, 278 | 11, 54 | 556 |
| 7c5b8034, `at_risk = 0` | 49.7 | 108 | 193 | 21, 58 | 5, 29 | 551 |
| 7c5b8034 | 43.9 | 58 | 1,425 | 22, 648 | 14, 64 | 621 |
| 7c5b8034, a tenth of the peak | 5.0 | 20 | 207 | 14, 187 | 17, 65 | |

This is the worst of those runs, the fourth.

| | Typical | Slowest 1% | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|--:|--:|
| **750,000 payments, offered over 15 s:** seconds until a generator's last answer | | | 16.6 | 17.0 | 17.0 | 15.0 |
| **One payment, in ms,** from when it was due | 58 | 1,425 | | | | 22 and 648 |
| Of that, inside the bank | 51 | 840 | 48 | 225 | 283 | |
| Queued at the gateway, or failed over | 0 | 558 | 0 | 62 | 92 | 0 |
| To the signer and back | 6 | 126 | 6 | 88 | 94 | 0 |
| Decoding, and verifying coins and locks | 9 | 14 | 9 | 12 | 13 | Under 0.1 |
| To the stores and back, and in them | 12 | 63 | 12 | 26 | 34 | One round trip |
| To the leader and back | 8 | 51 | 8 | 20 | 30 | One round trip |
| Committing | 10 | 10 | 9 | 10 | 10 | One round trip and a sync |
| Signing | 6 | 17 | 6 | 10 | 12 | Under 0.1 |

| Percent of the cores | Computing | System calls | Packets, outside our processes | Stolen by the host | Idle | Threads awaiting a core | Disk busy, % of the time | Our µs a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 signing machines | 34 | 7 | 17 | 13 | 30 | 20 | 2 | 502 |
| 4 stores | 19 | 6 | 14 | 12 | 50 | 11 | 6 | 89 |
| The leader | 11 | 8 | 23 | 1 | 58 | 3 | 14 | 17 |
| Its follower | 6 | 8 | 23 | 26 | 38 | 5 | 38 | 13 |
| 6 generators | 19 | 6 | 13 | 10 | 52 | 3 | 0 | 274 |

**What they waited for.** A signer's main thread was 72% to 78% busy, while its five computing threads used 1.4 cores between them. Decoding, signing and the hop from the gateway, which is mostly on one machine, took 21 ms for 0.2 ms of work.
Of a signing machine's busy time, the computing threads had 31%, the gateways 30%, the signer's main thread 18% and the tunnels 19%.

**Why the last were last.** One signing machine lost 64% of its time to its host, and its two gateways held payments for 225 and 283 ms where the others took about 50. Clients spread their requests evenly, so that machine's share was the slowest 1% and more.

### Halfway

This is 8155d38a, with [the signer's steps](steps-on-the-computing-threads.md) on its computing threads, on other hosts of that kind. From here on both banks run under the new generator, which [adds 10 ms less](storm-on-many-machines.md) to the median. The runs took 16 core-hours.

| Runs, in order | Cleared, thousands a second | Median, ms | p99, ms | The bare pipeline's | Our µs a payment |
|---|--:|--:|--:|---|--:|
| 8155d38a | 49.4 | 44 | 230 | 22, 154 | 548 |
| e622cbd6 | 49.8 | 44 | 348 | 18, 152 | 548 |
| 8155d38a | 49.7 | 41 | 80 | 19, 43 | 562 |
| e622cbd6 | 46.1 | 57 | 1,942 | 21, 453 | 595 |
| 8155d38a, `at_risk = 0` | 49.4 | 106 | 2,179 | 27, 342 | 613 |
| 8155d38a, 80,000 offered | 62.9 | 183 | 1,450 | 29, 143 | 634 |
| 8155d38a, with one thread for each gateway | 49.6, 49.1 | 89, 53 | 565, 414 | 41, 206; 26, 179 | 560, 525 |

The two p99s of about 2 s each came from one generator, whose host withheld 35% to 50% of its time. Signers' main threads fell to 46% busy at most, but **the work had moved and not shrunk.**

### After the work on speed

**The peak now waits about twice as long as the bare pipeline, and holds at `at_risk = 0`, where 0.7.0 collapsed in two runs of three. Its processor time fell by only 3%.**
The programs are release builds of 40842dff and e622cbd6, under the generator of the first, on 22 new hosts with IFMA. No answer was wrong, and every audit passed. The runs took 27 core-hours.

| Three runs, by turns | Cleared, thousands a second | Median, ms | p99, ms | The bare pipeline's median, and p99 | Stolen, % | Our µs a payment |
|---|---|---|---|---|---|---|
| 0.7.0, `at_risk` of 10¹² | 49.8, 49.1, 49.3 | 35, 62, 54 | 96, 270, 326 | 16, 26, 22; 52, 147, 152 | 5, 14, 13 | 511, 544, 528 |
| 40842dff | 49.9, 49.6, 49.4 | 38, 44, 39 | 173, 279, 274 | 19, 23, 21; 94, 125, 161 | 5, 12, 9 | 505, 525, 515 |
| 0.7.0, `at_risk = 0` | 47.9, 34.8, 39.6 | 135, 2,425, 647 | 7,373, 13,500, 14,090 | 21, 32, 40; 530, 180, 230 | 14, 15, 24 | 555, 660, 637 |
| 40842dff | 49.6, 49.3, 49.7 | 69, 69, 81 | 492, 324, 631 | 17, 20, 25; 301, 187, 366 | 12, 11, 11 | 538, 555, 555 |

- With an amount, the median is 1.8 to 2.0 times the bare pipeline's, against 2.2 to 2.5 in 0.7.0. The p99 is 1.7 to 2.2 times, against 1.8 to 2.2, which is no gain.
- So **most of the fall from the earlier 3 to 5 times is the generator's and the hosts', and not the bank's.**
- In every pair but the first the hosts withheld more from 0.7.0, which flatters the new program. The bucket was 2 ms away.
- With an amount, the slowest 1% spent 19 to 29 ms committing in each new run, and 5 to 6 in each old one. That is not traced.

This is the worst of the three new runs with an amount.

| | Typical | Slowest 1% | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|--:|--:|
| **750,000 payments, offered over 15 s:** seconds until a generator's last answer | | | 15.1 | 15.1 | 15.1 | 15.0 |
| **One payment, in ms,** from when it was due | 44 | 279 | | | | 23 and 125 |
| Of that, inside the bank | 34 | 148 | 35 | 40 | 83 | |
| Queued at the gateway, or failed over | 0 | 5 | 0 | 1 | 6 | 0 |
| To the signer and back | 3 | 27 | 3 | 7 | 36 | 0 |
| Decoding, and verifying coins and locks | 8 | 22 | 8 | 8 | 10 | Under 0.1 |
| To the stores and back, and in them | 6 | 28 | 6 | 7 | 9 | One round trip |
| To the leader and back | 8 | 29 | 8 | 8 | 11 | One round trip |
| Committing | 6 | 20 | 6 | 6 | 6 | One round trip and a sync |
| Signing | 4 | 17 | 4 | 4 | 6 | Under 0.1 |

| Percent of the cores | Computing | System calls | Packets, outside our processes | Stolen by the host | Idle | Threads awaiting a core | Disk busy, % of the time | Our µs a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 8 signing machines | 32 | 7 | 14 | 18 | 30 | 24 | 1 | 445 |
| 4 stores | 13 | 5 | 11 | 4 | 68 | 3 | 4 | 56 |
| The leader | 12 | 9 | 26 | 11 | 42 | 8 | 22 | 17 |
| Its follower | 5 | 4 | 15 | 1 | 74 | 1 | 18 | 8 |
| 6 generators | 18 | 5 | 12 | 12 | 53 | 3 | 0 | 222 |

**Why the last were last.** The slowest gateway's host withheld 61% of its time. The three generators of that zone had a p99 of 330 to 356 ms, and the other three about 145.

**What stands in the way.**

| Obstacle | The measurement |
|---|---|
| The hosts | The bare pipeline's own p99 was over 50 ms in every one of these runs at the peak. |
| Batches are bought with waiting. | Decoding takes 8 ms, most of it to gather a batch. [Half the wait](steps-on-the-computing-threads.md) saves 1 to 2 ms, and costs signers 4% and stores 8% more. Verifying while the read is in flight has not been built. |
| Processor time is five times the least of 102 µs. | A gateway pays [for each wake-up](what-a-wake-up-costs.md), and an HTTP/2 library in C would save 5% of the bank, which we declined. [The links](cost-of-the-links.md) gave 2%. |

**Past the peak, with faults.** One run offered 70,000 payments a second at `at_risk = 0`. A signing machine was paused for 3 s, then a store for 2 s, and then one of the two sequencers that were up for 1 s.
The bank cleared 64,400 a second, no answer was wrong, and the audit passed. The first two pauses left each second's p99 under 550 ms. The third, which stops all commits, raised it to 3.7 s, and it was still 1.8 s four seconds later.
That run had 940,000 503s, 107,000 reset streams and 4,400 reset connections, which are not traced.
