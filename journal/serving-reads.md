# Serving reads under overload

## The problem

A store served every read in full, on its one thread, in the turn in which it arrived. In a storm of retries each of a payment's 13 keys
was found in a run, at a block read each. Turns grew long, the log waited behind them, and every answer was too old.
[Flow control](flow-control.md) has the signer's side.

## What runs where

Memtables change with every entry, so only the store's thread can search them. That also fixes a read's position. Filters and blocks
need only the runs of that instant, which are shared through an immutable layout that is rebuilt after a flush or a merge.

We did not send all of that work to other threads. A new payment misses every filter, which costs less than waking a thread. So the first
512 look-ups of a turn, and its first 16 blocks, stay where they are. A quiet bank makes no hand-over at all, and a busy one has long turns,
so its hand-overs are large.

Splitting the steps first cost a new payment's key about a quarter more on the store's thread. Asking the filters before anything is built,
with no branch on what they hold, brought that to 0.41 µs against 0.38 before (means of six alternating fills, at load averages of 50 to 70).

A retry is one block read. If its records have left the memtables, its other keys are still probed there, because the position is fixed
before anyone knows that it is a retry. On the disk a spend's look-ups are made in order on one thread, up to eight, and only then
spread out. Otherwise a retry's reads would all have started before the first came back.

## Credit

This was the design of 0.2.0. A store now only reports its delay, and [signers keep the windows](windows-and-lateness.md).

The signal is the age of the oldest waiting look-up, at its least over 50 ms. The wait of those that are served would not do: the disk's
queue serves the newest first, so that is near zero however deep the queue is.

Over 10 ms, the credit is cut in proportion, to a quarter at most. It is not cut again until the queue holds only what came after the cut,
or one long queue would take it to the floor. Under 10 ms it grows, by half at most.

The signal misses one case. If the store's own thread is starved, work waits in its sockets, where it cannot be seen. With two stores on one
core beside 18 busy loops, the credit was at its ceiling when we looked, and only the signers' own measure of delay can have limited the
load. That bank cleared 9,000 payments of five coins a second, against 9,700 with the old read path, in one run each on a busy machine.

Signers may still send too much, since each has a floor. Once the oldest read has used half its patience, the newest goes first.

## Slowing down before the engine stops

A backlogged engine stops taking the log, and then nothing clears until a flush or merge ends. The first plan was to delay reads in
proportion to the log that is not applied. But by then every answer is stale, and no delay makes one fresh. The slowing has to come before
the stop. So the engine reports its room, and reads are let through at the rate that makes the room last as long as the last such wait did.

Two counts are kept against that rate. Records applied include what other replicas let through. The store's own "absent" answers show at
once, before the log brings them back.

In a test in which every flush takes 2 s, these were the payments in each half second of the last two flushes:

| Rule | Payments |
|---|---|
| None | 4,400, 7,000, 0, 0, 4,200, 16,800, 1,800, 0 |
| Room over the last wait | 2,200, 3,600, 2,800, 2,200, 2,400, 3,700, 2,800, 2,300 |
| **Room over what is left of that wait, and a quarter** | 2,900, 2,800, 2,800, 2,900, 2,900, 2,800, 2,800, 2,900 |

The total is a third lower than with no rule. There a flush takes as long whatever its size, and stopping dead makes every other flush
twice as large. The flush is always busy under either rule, so a disk that is short of bandwidth should lose nothing. We have not measured that.

Merges run at low priority, and beside busy loops get almost nothing. So once a stack is too deep, a third
merge runs at ordinary priority. We tried it at a quarter of the size, to save memory. That left slivers, and the test for those failed.

## What went wrong

- **A read served over several turns.** We reasoned that a key absent later was absent at the mark, so that a large read could be taken in
  pieces at different positions. Every answer was true. But a later piece could find a record written after the mark, and the mark is all that
  a signer keeps as evidence against a disk that has gone back. The simulator found it in 2 seeds of 2,000. Memtables are now searched
  for a whole read at once.
- **Two generations in one reply.** A recovery took a store back while a read was on another thread, so the reply's second position was
  below its first. Reads that waited for the disk had always been open to that.
