# The ledger's own ceiling

## The problem

Every spend passes through one thread of one leader. The target is 3.4 million two-key claims a second, without signing.
The prototype suggested that between machines the links would stop us near one million, at 70 to 80 MiB/s a connection.

`ledger-bench` runs real sequencers, disks and TLS, with stand-ins for signers and stores. Every batch carries a rival
spend, and the records fed to each zone are counted. The current figures and the method are in `docs/sequencers.md`.

## Steps

The rates are from 8-core virtual machines; the first two profiles are from a busy shared one.

| Bottleneck | Change | Result |
|---|---|---|
| About half of the leader's time went on decoding claims into lists and moving them: once on arrival, once to apply, once to feed. Claims that it turned away cost as much, so overload lowered the rate. | | 0.8 to 1.2 million a second on one machine |
| The same | A faster decoder alone | Decoding still led the profile: moving a 144-byte value costs more than parsing it |
| The same | Claims stay encoded in the message, are decoded in place a few at a time, and are copied into the log as bytes. Epochs and counts take one byte, so a claim shrinks from 84 to 77. | 2.2 to 2.8 million |
| Cache misses in the table of recent writes (11%), and records built only to be encoded | Find a chunk's buckets first, then load them together. The feed's records stay encoded too. | 3.1 to 3.3 million, with 3.4 offered |
| The leader also feeds its own zone | Above 80 MB/s ([now 40](scaling-out.md)) it says that it is crowded, and those stores follow another sequencer | Across machines at 2.5 million, p99 fell from about 190 ms to between 47 and 102 in back-to-back runs. 3.6 to 4.2 million on one machine |

The first two rates include a cold start, and the last two follow two seconds of warming up, which flatters the gain a little.

**Links.** These machines carried 160 MiB/s on one connection, 300 on four to one peer, and 600 to two peers, about twice
what the prototype saw. One connection would still stop at 2.2 million, so appends spill over into up to four, and the
follower puts them back in order ([since removed](replication-window.md)). Relaying through one follower to the other was not built: with the feed moved off the
leader the three sequencers already send about 154, 114 and 114 bytes a claim, and relaying would make that 153, 153 and 76.

## What went wrong

**The feed had a fixed budget for each turn**, while the claims taken in a turn had none. Under load it fell behind, and
then read the log back from disk, which made things worse. Its budget now includes whatever was committed in that turn.

**One follower all but stopped in one run**, while its link stayed busy. We believe that an append on one connection was
over 50 ms late, the follower reported a gap, and the leader resent up to 64 MB behind the backlog, again and again. We did
not reproduce it. The window is now 16 MB, one gap is reported at a time, and the wait doubles; it did not recur in 18 runs.

**The benchmark cried double spend.** Under overload the table forgets, and sends back an honest claim; its rival then wins
fairly. The check now fails only if both commit.

## What stops it now

Across machines the target is **missed**: the best run committed 3.37 million a second, and p99 stays under 50 ms only up
to about 2 million. Each sequencer's one thread is full. On the leader about half of that is TLS, copying and the kernel,
so the next step would be to give connections their own threads.

Near the ceiling the feed is the first thing to fall behind. With five coins in and out at about 780,000 claims a second,
some stores lagged by seconds, and then caught up at only about 45 MB/s each. Letting streams that lag share their passes
over the log did not cure that. So the highest rates are for bursts, and the sustained figure is the one with p99 under 50 ms.

In a few runs near the ceiling one signer's connection slowed by itself and its claims came back stale, while the other
signers were unaffected. We did not find the cause.
