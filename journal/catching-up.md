# Catching up costs what was missed

## The problem

Sequencers kept a fixed 16 GiB of log, which is 80 minutes at full load. A store that was away for longer withdrew all its records and copied them again.
By arithmetic on a scale model, a zone of 52 TB would take five days on 1 Gbit/s, to make up for some tens of gigabytes.

Two things stood in the way. Peers did not know which of their records were new. And nothing could show that the store's last entry was the bank's, since a leader that is
resumed from an image can write one term twice, and only hashes tell the two versions apart.

## Finding the new records

Only the last was built. The figures of the others are arithmetic.

| Option | Why not |
|---|---|
| Compare digests by shelf and slot, and copy what differs. This was the first plan. | Keys are hashes. After 500 million records every slot of every open shelf differs. |
| Reconcile sets, as with an invertible Bloom filter | Both sides must read every open shelf, which takes hours, and the sketch adds about 45%. |
| Replay the archive's log | It is not cut by slots, so each of 13 stores would read all of it. A bank may have no archive. |
| A coarse age in each row | A byte for each record, for ever, and large runs must still be read to pick rows. |
| An age for each run, and no more | Merges mix old and new. In the scripted test it copied 1.9 times what was missed, where copying everything was 3.4 times. |
| **An age for each run, and no merge across the position at which a replica stopped** | Chosen: under 1.2 times in that test. |

Nothing detects an absence. Each store tells its partners where its last checkpoint is, and that position is always a fence. While all are well the fences move on every few
seconds, and only hold back the merging of the newest runs. A store that returns adds a fence where it took up the log again, or a long copy would also bring what the log is bringing.

Younger groups of runs get half of the usual depth. With the full depth, lifting a fence could leave both peers backlogged at once.

## Showing that the old records are the bank's

| Option | Why not |
|---|---|
| Withdraw them, and reinstate each piece once a peer has served it | The locator is lost, filters that were rebuilt meanwhile may lack keys, and half-live runs get rewritten. |
| Peers keep the hashes of announced checkpoints | A store that is cut off makes one more, unheard. One that restarts replays a little from its own zone's sequencer, and stops anywhere. |
| Peers keep every hash | About a gigabyte a day, in files of a new kind. |
| **Peers keep 131,072 hashes from the last announced checkpoint, and the store asks before it skips** | Chosen. Nothing is withdrawn, so the engine needs no new state. |

Four bytes of each hash are kept. A fork is missed once in 2^32, as is damage to a block. If nobody vouches, the store withdraws and copies everything, as before.
That still happens to a backup from before the last few seconds, and to a store that runs but is slower than the log for the whole budget.

## Filling the link

The first plan was to copy whole files. Every block's checksum covers its run's number, so that no other store's file can pass for one's own, and a file spans other slots than
a move or a repair wants. Whole files would have been a second way of copying, tied to the format. Rows stayed, and three other things changed:

- A piece fetched a chunk, then wrote it, then asked again. It now asks while it writes, and eight pieces run in place of four.
- Four chunks of 1 MiB cannot pass 40 MB/s at 100 ms. Chunks now grow until a fetch takes two round trips and 100 ms.
- Chunks waited behind merges for the same two threads. They have threads of their own.

These were not measured one by one. `bench/catch_up.py` gives the figures below, one run each, built without link-time optimisation. Most records are made up, and shared by hard links
between the two peers. Its link is a TCP relay, so it loses no packets and hides the kernel's window.

Each run had a link of 1 Gbit/s and wallet-shaped payments, and ended with an audit in which the replicas agreed.

| The store | Lacked | Round trip | Payments a second | Moved, of what it lacked | Of the link | The machine's 32 cores |
|---|--:|--:|--:|--:|--:|---|
| Returns | 33.5 million | 100 ms | 5,000 | 1.004 | 87% | Load average 60 |
| Is erased | 33.5 million | 100 ms | 5,000 | 1.004 | 84% | Load average 70 |
| Is erased, before these three changes | 33.5 million | 100 ms | 5,000, for half of the copy | 1.018 | 25% | Load average 55 |
| Returns, with no record of the absence made up | 3.9 million | 2 ms | 15,000 | 0.93 | 74%, over 1.5 s | Shared with one other benchmark |
| Returns | 53.5 million | 30 ms | 5,000 | 1.000 | 68% | Load average up to 250 |
| Is erased | 43.5 million | 100 ms | 5,000 | 1.005 | 49% | The same |

What it lacked is counted a moment late, and its own sequencer may replay some, so a figure can be under 1. The last two ran side by side, and their generators sent up to 10 and 23 s late.
Whether the copies had a part in that is not known. A run with 500 million records was stopped after nine minutes, while it was still making them up.

## What is left

- A copy of everything beside withdrawn records needs an eighth more disk for its pieces, plus the old runs that span several pieces. In a small store that is all of them.
- A move within a zone reads only that zone's store.
- The cost of deeper stacks to look-ups, while a replica is away, was not measured.
