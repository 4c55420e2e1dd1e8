# One cure for a store that is new, old, empty or damaged

## The problem

One wrong "absent" is a double spend, and five things can leave a store short of records: it is given a new range, its
disk is empty, the log has been trimmed past it, a checksum fails, or its digest differs from its replicas'. The design
describes these as separate procedures. Five procedures would each need to survive a crash half-way, and each other.

## Options

These were weighed by reasoning. Only the last was built.

| Option | For | Against |
|---|---|---|
| Wipe the store, copy a peer's files, then follow the log from the peer's position | Simplest | Deletes what may be the last good copy; one bad block costs a whole rebuild; the log must be kept for as long as the copy takes |
| An engine and a log stream for each range, each at its own position | Ranges are independent | A read across ranges has no one position; a split rewrites files; memory is cut into many small budgets |
| **One position, a set of complete slots, and copies that only add** | One mechanism; nothing is deleted; the log is followed throughout | A record can arrive twice, so merges and recounts must drop repeats |

Every fault now does one thing: it takes slots out of the complete set. Whatever is followed and not complete is copied.
Records are written once, so the union of what is there, what the log brings and what a peer sends is right. It needs two
conditions, which are the whole protocol:

1. Each chunk is read at or after the position at which the copy began, and the store has followed those slots ever since.
2. The copy is used only once the store has itself reached the position of the last chunk. Otherwise it would hold records
   from its own future, and an audit would count them.

The design said to copy files. We copy rows, in chunks named by a cursor. A peer keeps no state for a copy, so it can die
or be swapped between any two chunks, and a split needs no work on files. The receiver writes the rows straight into runs.

## When not to skip ahead

Skipping to the end of a trimmed log makes every slot incomplete. The first sketch did so at the first "trimmed". But
sequencers trim separately, and one that was just replaced has a very short log. Three stores that all heard from that one
would each give up a good copy, and then wait for each other for ever. So a store tries every sequencer first. While one is
down, it skips only after it has seen peers that hold all its slots. Files whose manifest is unreadable are renamed, and are
deleted only once the store is whole again and has saved that.

## Do the tests notice?

We removed twelve of these rules from the code, one at a time, and ran the scripted cases, in which every answer is
checked against the log while payments go on. Eight removals were caught. One turned out to change nothing. The other three
were real holes in the tests: using a copy too early, keeping a half-done copy across a second skip, and serving from a
cached snapshot taken before the server itself was complete. Random look-ups under random timing, which we had trusted to
find anything, met none of them. Each now has a case in `crates/roles/store/tests/cases/copying.rs`.

## On real processes

A `tallow dev` bank took 2,000 payments a second for 330 s (`tallow load soak`, with retries, rival spends and status
polls). Meanwhile stores were killed and restarted with: the same disk; an empty one; an old one and an empty one after the
log had been trimmed; a manifest of garbage; and the largest file deleted. Ten bits were also flipped under a running
store. All 659,987 payments cleared with no error, the slowest in 199 ms, and an audit passed after each step. The flipped
bits cost 277 kB of copying. These stores were small, under 20 MB, and each was ready again within 0.4 s.

Replacing a store of 20 million records took 8.3 s for 744 MB, with 1.8 s of CPU at each end. The machine's load average
was about 100 on 32 cores and copies run at low priority, so the CPU figure means more than the time.

We got stopping wrong at first. A store stopped applying the log while it wrote its last checkpoint, and went on answering
from that stale position. It now keeps up until the moment that it exits.

## A slow copy, and a throttle that we did not keep

A rebuild of 19.5 GB ran at 220 MB a second on an idle bank, but at 100 under load, and took p99 from 19 to 30 ms. We meant to
throttle it. Reading the code first showed waste that exists only under load. Each chunk went to a peer chosen at random, and
had to be no older than the last. So each change of peer made that peer take a new snapshot and sort its recent records again.
A piece now stays with its peer.

That exposed another mistake. A piece went to the first peer that reported the needed position, and then stayed there. One
peer served 12 GB of a rebuild and the other 4, and a move took two thirds of its bytes from other zones. A piece now waits two
polls, 100 ms, before it chooses. Both peers then served 9.0 GB.

We built the throttle too (`experiments/paced-copy`). These are stores of 16 to 18 GB on two cores, at 50,000 payments a second:

| Copy | MB a second | p99 of the median second | Of the worst |
|---|---|---|---|
| None | | 18 to 33 ms, by stretch | 116 ms |
| A random peer for each chunk, 49 s | 115 | 21 ms | 102 ms |
| One peer for each piece, 107 s | 145 | 23 ms | 84 ms |
| That, throttled, 44 s | 67 | 20 ms | 38 ms |
| One peer for each piece, chosen after 100 ms, 90 s | 180 | 20 ms | 88 ms |

The 30 ms did not come back even with the old code, so we cannot claim to have cured it. The throttled run had the best worst
second, but it was short, and spikes came as often with no copy at all. The throttle would nearly triple the hours for which a
large range has two replicas, for no gain that we could measure. We left it out.

## What it does not do

- A store that is too old for the log copies everything, even epochs that cannot have changed since it left. Its old
  records [stay on the disk](forks-within-a-term.md) until each piece replaces them.
- Completeness is kept by slot, not by epoch. If all three replicas are damaged in the same slot, each in another epoch,
  they hold every record between them but none will serve it. They answer "unavailable", and keep their files.
