# The target on many machines

## The questions

Release 0.5 has been measured only on single machines of 32 cores, with its zones on loopback. There the storm passed at a quarter of its size. Three questions are left that such a machine cannot answer.

| Question | Why 32 cores cannot tell | The smallest bank that can |
|---|---|---|
| Does the full storm clear in 20 s? | One leader and each zone's stores take four times the load that they have met, and 200,000 handshakes cross real links. The generators alone need more than 32 cores. | The 64 cores that are up, their stores, and one core for the third sequencer while the bank is founded |
| Does the target's peak hold with a zone down, between regions, and through the loss of the leader's zone? | It is 300,000 requests a second, which take the bank and its generators about 40 cores. And a process that is killed keeps its unsynced writes, which a machine without power does not. | The same, and all three zones for the faults |
| Do six signing machines of 8 cores clear 1,000,000 payments a second in batches? | They are 48 cores, and we expect the leader's link to fill first. Loopback has no such limit. | Those six, three sequencers and their stores |

The scripts are first tried on a few small machines.

## The answers

The bank gave no wrong answer, and mostly carried each rate. **It met none of the targets for the slowest 1%.** We could not separate the bank's share of that from the machines'.

### The machines

They were AMD EPYC VMs (Zen 5, with IFMA) on shared hosts. An idle round trip took 1 to 3 ms between most of them, and so did a sync. The banks had no archive.

- **Tunnels.** Each packet passes through user space on the VM's own cores, at a higher priority than ours. At the peak a signing machine had 2.8 of its 4 cores busy: 1.5 in our processes, and 1.3 outside them, nearly all for packets.
- **Stolen time.** The hosts withheld 5% to 15% of a bank's processor time, and up to 58% of one machine's.

| Layout | In each zone |
|---|---|
| 96 cores | Ten machines of 4 cores: a sequencer, two stores, and seven with `signer:2 gateway:1 gateway:1`. Stores are not counted. A zone that was to be down had one machine. |
| Batches | A sequencer and two stores on 4 cores each, and two machines of 8 cores with `signer:2 signer:2 signer:2 gateway:2` |

Generators had 6 to 14 more machines of 4 cores. Unless it says otherwise, the program is a release build of 58851384 with the fix of [status-2](bugs/status-2-small-queries-count-as-bulk.md).
Every proof was checked, and `tallow audit` passed after every run but the storms, which have none. All of this took 205 core-hours.

```sh
python3 bench/across.py prepare runs --hosts hosts --program new=/opt/tallow \
    "--load=--http2 --streams=4096 --retries=0.02 --rivals=0.005 --hot=0.002 --audit=0.01" \
    new,15,peak,50000,30,zone-down,--connections=14
# For batches, with --streams=512:  new,6,one-coin,1000000,15,--batch=64,--binary,--connections=16
```

### The storm

[The manual](../docs/storms.md#the-retry-storms) has the table. Its first runs are of 6da1c039, on other VMs. The wallet-shaped storm, which took [36 s before](past-storms.md), now runs at about the 150,000 a second that it is offered.
Handshakes take the first one or two seconds. Afterwards, in the first runs, the signing machines that we looked at were half idle, while a host took up to half of one.

### The peak, with a zone down

| Round trip, ms | Run | Cleared, thousands a second | Median, ms | p99, ms | 503s | Stolen from the leader |
|--:|---|--:|--:|--:|--:|--:|
| 2 | 6da1c039 on other VMs, 30 s | 49.9 | 43 | 125 | 0 | 5% |
| | The same, 15 s | 49.8 | 46 | 155 | | |
| | 1, of 30 s | 49.7 | 60 | 287 | 0 | 22% |
| | 2 | 49.9 | 101 | 307 | 0 | 45% |
| | 3 | 46.0 | 171 | 17,170 | 557,000 | 45% |
| 30 | 1, of 15 s | 35.9 | 1,573 | 18,219 | 625,000 | 57% |
| | 2 | 49.6 | 101 | 995 | 59,000 | 7% |
| | 3 | 49.2 | 108 | 403 | 2,300 | 25% |

Two more runs of 6da1c039 were lost before we had read them. In the last two rows most of the tail is the first three seconds, in which an idle bank learns what it can take. Later seconds had p99s of 150 to 350 ms.
At 10,000 wallet-shaped payments a second and 30 ms, the medians were 56, 55 and 51 ms, and the same within 2 ms at a generator in each region. So a payment takes one round trip, but the target of 45 ms is missed.

**A slow leader keeps the lead.** Both runs that fell behind had a leader that got about half of its processors. With a zone down every commit needs both sequencers, so another leader would have helped only in part.

### The loss of a zone at peak

One run of 200 s had all three zones, one keyset, and 16 faults of about 3 s, one every 10 to 15 s. Clients used every zone's gateways. A loss of power drops unsynced writes, and we deleted the boot marker as a reboot would.
A cell is the worst second's p99 and the longest wait, in seconds. A * marks the leader's zone.

| The zone is | First | Second | Third | Fourth |
|---|---|---|---|---|
| Paused | 0.26, 3.2 | 0.33, 3.1 * | 0.30, 3.6 * | 0.25, 3.2 * |
| Cut off | 0.24, 6.9 | 0.35, 3.8 * | 0.21, 3.6 | 0.25, 3.5 * |
| Killed | 0.16, 0.4 | 0.19, 0.3 * | 1.6, 2.0 | 7.4, 10 * |
| Without power | 3.0, 5.2 | 0.67, 10 * | 16, 25 * | 14, 16, before the last had passed |

All 9,997,965 payments cleared, and the audit of 156 million records agreed. Each of the nine elections was won within 0.2 s of the fault's start, or 0.5 s for a cut, which took that long to apply. A sequencer without power
had caught up 1.5 s after its restart at most. No second cleared under 40,000, and the median passed 100 ms in only one. Between faults p99 was mostly 70 to 130 ms.

**The bound of 500 ms is not shown.** Waits of about 3 s are as long as the fault, and we take them for requests at a silent gateway that the generator did not hedge. The long tails after kills are [load-9](bugs/load-9-long-waits-after-a-zone-dies.md).

### A million a second

| Signers on each machine | Offered, thousands a second | Cleared | Median, ms | p99, ms |
|---|--:|---|---|---|
| One, 6da1c039 | 600 | 597 | 29 | 211 |
| | 1,000 | 668 | 1,081 | 15,532 |
| Two, 6da1c039 | 1,000 | 655 | 1,139 | 11,403 |
| Three, 6da1c039 | 1,000 | 742 | 594 | 6,488 |
| Three, on other VMs | 600 | 599, 600, 598 | 35, 33, 33 | 100, 84, 303 |
| | 800 | 797, 800, 797 | 52, 45, 48 | 135, 150, 153 |
| | 1,000 | 992, 994, 991 | 276, 77, 109 | 1,303, 242, 422 |

The runs took 12 or 15 s. The first four had three stores in a zone. Those of the last row gave 3.4 million, none and 21,000 503s.

We had guessed that the leader's link would fill first. It sent 160 MB/s, and its thread was two thirds busy. The first limit is a signer's main thread, which is 76% busy at 100,000 a second, with a flat profile.
With three signers it is the machine: 6 cores of 8 were busy. We know of no change that explains 742 against 992, and put it down to the hosts. A bank that once falls behind also pays for refusals, which made up to six times the usual bytes come in.

## Detours

At the peak a gateway sent over half of its work to other machines' signers, and its own signer got as much from theirs. The [rule](unequal-gateways.md) compares backlogs of the moment, and among 13 others one nearly always looks shorter.
We tried [three other rules](../experiments/detours/README.md), in builds without link-time optimisation and runs of 8 or 10 s.

| A farther signer gets work | Median at 2 ms | p99 | p99 in the simulator's `unequal-gateways`, seed 0 |
|---|---|---|--:|
| **If it would be 4 ms quicker, as today** | 73, 75 | 176, 180 | 32 |
| If its mean says so too | 53, 58 | 170, 140 | 58, which fails |
| Only after a queue has stood | 40, **2,015** | 170, **5,145** | 118, which fails |

The mean gains a quarter of the median here, and nearly doubles the tail with unequal gateways. Packets should cost less on a real network, so we kept today's rule. A rule that does both is worth finding.

At 30 ms, status queries queued at gateways and then went to every signer of both regions. Keeping them near cleared 38,000 and 41,000 payments a second, against 31,000 in one run of an earlier commit.
But one slow machine then limits its gateways' queries, and a test of spreading them fails. That is too little to go on, so it is open as [load-8](bugs/load-8-a-full-bank-spreads-its-queries.md).

## Wrong guesses and mistakes

- We blamed status-2 for the shortfall at 30 ms. The limit was real, but lifting it gave 47,200 a second against 46,100, in one run each.
- With 512 streams on a connection, queued status queries took them all, and payments waited 1.5 s in the generator and 90 ms in the bank. The numbered runs have 4,096, and the others 512.
- `across.py` set `--polls`, which silently replaced the peak's five queries for each payment. A trial on one machine showed it.
- One set of VMs had older processors, without AVX-512. Builds without link-time optimisation cleared 26,000 a second of the peak there, and 354,000 in batches. We gave it up as a place to compare rules.
