# The runtime and the transport

## The problem

A payment crosses five links on its way in and as many on its way out, and each role is a machine that does no IO. Whatever
drives those machines sets the floor on idle latency, a good part of the CPU at peak, and how soon the bank works again after a
partition. The last is the scenario that the bank exists for, and plain TCP is bad at it.

## One thread for a machine and its sockets

A driver and its connections are tasks on one single-threaded tokio runtime. A turn takes everything that has arrived, flushes
once, and appends the replies to each link's buffer, which that link's task then writes in one go. Batches form under load with no
timer, and a message wakes no second thread. The usual design, with IO on a pool of threads and channels to the logic, was not
built: on these virtual machines waking a sleeping thread costs about 25 µs, as the last column below shows, and it would add two
of those to every hop.

`cargo run --release -p tallow-runtime --example echo` gave these, in µs for a round trip, on a 2-core AMD EPYC virtual machine.
Ranges cover three alternating runs.

| | One message at a time | 256 under way | 64 KiB messages | One job at a time |
|---|---|---|---|---|
| The driver as a task, with a 64 KiB read buffer | 67 to 86 | 0.69 to 0.75 | 57 to 67 | 32 to 58 |
| The same without the buffer (kept) | 62 to 76 | 0.72 to 0.96 | 64 to 72 | 49 to 61 |
| The driver as the future given to `block_on` | 59 to 86 | 0.63 to 0.82 | 92 to 122 | 41 to 64 |

- **A wrong guess.** rustls reads 4 KiB at a time, so a buffer under it looked like an easy win. It did halve the reads, from
  331,000 to 161,000. But it adds a copy, and over four more pairs of runs the CPU time was 7.1 to 9.4 s with it and 8.1 to 9.9 s
  without, with neither always ahead. It was taken out.
- tokio polls the future given to `block_on` less eagerly than its tasks, and wakes it through the kernel. That cost about 60% on
  large messages, on two machines, and nothing measurable on small ones.
- A message costs under 1 µs in a batch and about 70 alone, so nearly all of a lone message's cost is wake-ups. A whole bank at
  40,000 payments a second on 12 cores showed the same: 42% of its CPU was in the kernel, half of that in switching and waking
  threads, against 1.8% in this crate, 2.7% in TLS and 5.8% in tokio.

Job pools are a mutex and a condition variable. They do not spin, since an idle bank should use almost no CPU. Twelve idle nodes
together use 4.0 to 4.6% of one core, for their heartbeats.

## The allocator

Requests and records are allocated on one thread and freed on another. Two banks ran side by side on four cores each, and cleared
400,000 payments, four times over with the cores swapped.

| | User CPU, s | Resident, all 12 nodes |
|---|---|---|
| mimalloc (kept) | 35.1 to 38.4 | 785 to 817 MB |
| glibc | 39.0 to 43.8 | 567 to 593 MB |

mimalloc won each pair, by 8 to 13%. A first comparison by throughput was useless: other work on the machine made it range from
22,000 to 69,000 a second for one binary.

## Healing

After a cut, TCP retries at doubling intervals, so a connection that was cut for 30 s can stay silent for nearly as long again.

| Option | Why not |
|---|---|
| `TCP_USER_TIMEOUT` | Linux only. It sees nothing when a proxy or a paused peer's kernel acknowledges the bytes. |
| Pings on every link | Traffic that grows with the square of the nodes when idle, and a ping waits behind a large message. |
| Answer what you hear (kept) | |

Whoever receives data sends something within 200 ms, an empty frame if need be. Whoever sends data and hears nothing for a second
hangs up. A dialler then starts a new attempt every 200 ms and lets the older ones run, so a healed path is found at once and a
slow one still connects. Silence is counted in ticks, so a node that was itself paused does not blame its peers.

One zone was put in a network namespace of its own, and cut off by dropping its frames on arrival. This is the time from the heal
until a payment through that zone's gateway had cleared, one run each:

| Cut | 0.7 s | 2 s | 5 s | 10 s | 30 s | 30.3 s |
|---|---|---|---|---|---|---|
| Leaving it to TCP | 0.17 s | 1.6 s | 2.5 s | 4.4 s | 27 s | 26 s |
| Hanging up | 0.03 s | 0.02 s | 0.06 s | 0.05 s | 0.05 s | 0.04 s |

The second row looked too good, so a payment was also tried during the cut; it did hang. One link can take up to 200 ms, but the
gateway needs only the first of several.

The price: a peer whose thread stalls for over a second loses its connections, and paths with a round trip above about 0.8 s do
not work. A reply that was already on its way counts as an answer, so the very last message on a link can be lost unnoticed. Every
role keeps sending heartbeats, so that only delays the hint.

## Who is let in

The obvious rule is "members only". But a sequencer that was down while another was replaced would then refuse the new leader, the only
node that could tell it of the change. Admitting every id above the highest known would readmit a removed gateway that happened to
be the newest. So only sequencers get that benefit: a removed one has a successor with a higher id. That argument fails for a
replacement that is called off, which was noticed only when writing a test for it. `tallow apply` then asks for the certificates to
be rotated.

Certificates never expire, because one node's wrong clock must change nothing. A dialler states its role and id after the
handshake, and the other side checks that name against the certificate, so nothing here parses X.509.

## Slow name servers

Each attempt to connect looked the peer's name up inside its own time-out of 3 s. With a dead first name server a look-up takes 5 s, so
no attempt ever finished, a restarted zone never came back, and the log said that the peer did not answer.

A longer time-out would have mended that one figure, but every reconnection would still have cost 5 s, and each stagger would have parked
another thread in the resolver. Instead a look-up runs by itself with no deadline, one at a time for each name, and links dial the last
addresses found. A stale address costs one failed attempt, because certificates name the peer.

That alone left a starting sequencer calling the roll for 5 s while it knew no address, and then making do without those who were silent.
So nodes and commands first wait until most of the members' names have an answer. Waiting for all would let one lost zone's name delay every restart.
