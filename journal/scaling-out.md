# Scaling out

The figures and the set-up are in [performance.md](past-measurements.md#across-machines). Most comparisons here are single runs
of 6 to 12 s on noisy virtual machines, so small differences mean nothing.

## The problem

The first run on 24 signing machines cleared 975,000 one-coin payments a second, with p99 at 201 ms. We had expected to run out
of signers, or of the leader's thread. But every machine was about half idle. The thread that carries a machine's packets was
75 to 80% busy on the signing machines, the generators and the leader. On 3 signing machines it was as busy at 50,000 a second as
at 230,000.

"Send what is queued, and never wait" does that. A node with time to spare takes more turns, and each turn writes to every peer.
The batches grow only once the node's own thread is full, and here the network's thread filled first.

## Options

At a million a second on 24 signing machines, back to back:

| | p50 | p99 | TCP segments a second |
|---|--:|--:|--:|
| No change | 31 ms | 83 ms | 5.5 million |
| A pause of 0.5 ms between a node's turns | 31 | 70 | 4.6 |
| A pause of 1 ms | 41 | 94 | 4.1 |
| **Each peer connection writes at most once a millisecond** | 22 | 47 | 5.0 |
| At most once in 2 ms | 24 | 54 | 4.7 |

Pausing turns saves more segments, but a payment takes about six turns of its signer and pays for each. Pacing a connection
delays only what crosses a machine's edge, and only when the connection is busy, since it may save up eight writes. Pacing HTTP/2
as well, in the gateway and the generator, brought the segments down to 3.5 million. Loopback is not paced.

It has a price, and it bends our rule against waiting for a batch. On 3 signing machines, p50 and p99:

| Pace | At 50,000 a second | At 230,000 |
|---|---|---|
| None | 8 and 17 ms | 21 and 50 |
| 1 ms | not measured | 18 and 41 |
| 2 ms | 16 and 28 | 25 and 57 |

The small bank did best at 1 ms. The large one had its two best minutes at 2 ms (53 and 68, against 155 and 262), so a node with
more than 24 links writes at half the pace. That last step is not confirmed: by the time it ran, the hosts were taking two to
three times as much of the processors, and everything was slow, even 200,000 a second on 6 machines. It [has been measured since](tail.md#the-designs),
though not on a real network, where packets cost less.

The leader used to shed its own zone's stores above 80 MB/s of log. A million payments are 77 MB/s, so it was still sending
230 MB/s, on a link that carries about 300. The threshold is now 40. That takes a third of its bytes away by arithmetic; the noise
hid whether p99 gained.

## What did not help

**Preferring the signer on the gateway's machine** had landed for another reason. It took the packet thread from 74% to 68%, and
did nothing that we could see for p99.

**Not deleting log files.** All three sequencers sometimes stalled in a sync together, for 50 to 400 ms, often about when the
stores first saved their work. We guessed that trimming deleted several files at once on a file system mounted with `discard`, and
made a busy log keep eight times the slack. The stalls came anyway, and two tests of the log's size failed, so the change was dropped.
Three of the short runs in the table had it, among them the best at a million (44 ms).
Moving the sequencers to machines that had not been created together made most stalls hit one at a time, and they came back with
three more that had been. We infer that they shared a host's disk, but could not see the hosts.

**Taking the disks away**, only to find the cause. With stores and logs in memory, p99 on 18 signing machines was 92 ms, against 89
on disk and 70 with only the stores in memory. So the disks explain the worst seconds, and not the usual ones.

## What stops it

The tail follows the processor time that the hosts take. All runs within 50 ms had at most 6% stolen, and no run above 7% came
close. A payment passes through a gateway, a signer, two stores, the leader and a follower, and waits for the slowest. The zone with
the noisiest signing machines often had a p99 30 ms above the others. When the leader lost a third of its time, the bank
fell behind and cleared 783,000 a second over the minute, so the one leader has little to spare at a million.

We did not try relaying appends through a follower, which would halve what the leader sends and add a hop.

## Our own mistakes

Two runs reported broken promises: cleared coins read as unspent. In both, our script had replaced the bank with a new one, on a
timer, while the generators were still at work. In the first the refusals named an unknown keyset. In the second the first report
came 3 s after the replacement. Neither counts as checked.

The first runs had too few streams, so the generators queued and the queue was counted against the bank. `send delay` showed it.
