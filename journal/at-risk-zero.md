# Making `at_risk = 0` cheaper

## The problem

An object took three calls in a row: a look at the one before, the create, and that look again. One object was written at a time, so [a payment waited](at-risk.md#cost) for three to six calls.
The aim was a median of 45 ms with the bucket 20 ms away, 90% of the ceiling that an amount gives, and a fence that holds exactly as before.

**The median halved, to 77 ms, and misses that aim.** An exact fence takes two round trips.

## Why two round trips

A create that succeeds shows that the name is free. It does not show that the name was never taken, since pruning frees names. Only a read that *begins after the create* can tell.
With calls that are sent side by side, the reads can arrive at once and the create weeks later. [The model](../experiments/append/README.md) has that schedule.

| Way to one round trip | Outcome |
|---|---|
| Send the look beside the create | An old region answers a spend that its restore lacks. |
| The same, and never prune a writer's first object, which includes a recovery's fence | It holds against an old region. It fails for a resumed image, whose next name its own original took in the middle of a run. Any name can be that one. |
| Keep every name | Over a thousand million objects a year. |
| Skip the look if the server's `Date` shows that little time has passed, and have pruning wait | Not built. The fence would rest on the bucket's clock, and a folder has none. |
| Put the newest entries in a few objects that are replaced under `If-Match` | Not built. It needs no clock, and would keep the log at four objects a second. But restores would have a second source, a folder has no such write, and Object Lock would keep every version. It is the design to try next. |

## Figures

`bench/archive.py` on a quiet machine with 32 cores and no IFMA, built with `--profile fast`. A relay put SeaweedFS 20 ms away. Each cell has three runs of 3 s, by turns. Payments had one coin.

| Design | Payments a second | Median, ms | p99, ms | Most creates in a second |
|---|---|---|---|---|
| Before | 20 | 99, 110, 102 | 145, 154, 158 | 17, 18, 15 |
| **Built** | 20 | 57, 55, 56 | 82, 84, 78 | 26, 21, 27 |
| Before | 5,000 | 151, 152, 145 | 358, 289, 244 | 17, 17, 17 |
| **Built** | 5,000 | 75, 77, 79 | 92, 95, 95 | 41, 40, 40 |
| Creates overlap too, one in 5 ms (unsafe as timed) | 5,000 | 61, 61, 61 | 68, 68, 68 | 193, 191, 192 |
| No look at all (unsafe) | 5,000 | 52, 52, 53 | 69, 68, 70 | 41, 41, 40 |

So what stands in the way is about 14 ms for the create that is under way, 28 for the payment's own, 24 for the look, and 10 for the rest of the bank. Even with no look the median is over 45 ms.
Dropping the first look and overlapping the second were not timed apart.

Overlapping the creates would gain a fifth for five times the objects. Any crash could then leave a gap, which every reader would have to tell from a lost object. It was left out.

Signers took the archive's wait for a queue, so the leader now adds it to the floor that it reports. Of 50,000 five-coin payments a second, on 8,000 connections:

| Setting | Cleared, in thousands | Median, ms |
|---|---|---|
| An amount | 49.4, 49.7, 49.4 | 29, 28, 30 |
| 0 | 45.1, 46.7, 47.5 | 330, 293, 257 |
| 0, without that floor | 41.6, 45.1, 39.8 | 557, 377, 598 |
| 0, before | No run ended in the time that it was given | |

That is 91 to 96% of what the amount cleared, but the amount was not at its ceiling, and 0 did not keep up. On three cores of a busy machine, which SeaweedFS and the relay shared,
0 cleared 10.7, 9.4 and 10.1 of 12 thousand a second, and the amount 11.8. **So 90% of the ceiling is not shown, and is probably missed.** In those runs the connections were near their limit too,
and the creates had slowed to 27 a second on the quiet machine, with objects of most of a megabyte. Neither was told apart from flow control.

## What three times the objects broke

| Trouble | Mend |
|---|---|
| Pruning removed one object in each round trip, which is now the leader's own pace. | It removes eight side by side, and the look goes eight back. Objects of earlier releases still go one by one, since their writers look only one back. |
| A recovery needs four round trips from its listing to its create, and a busy old region now takes a number in each one. | After losing a number it follows by reads alone, and creates as soon as one finds nothing. A recovery that is further from the bucket than a busy leader may still lose for as long as that load lasts, as it could before. |
| With no look first, a bucket that loses its last objects under load always got a hole, where it did one time in three. | The hole stays, the leader begins a new chain, and stores write new bases. At first the leader withdrew its unconfirmed objects, which [bred two losses](bugs/ferry-1-objects-past-a-hole-hid-it.md). |

## Wrong guesses

- **That a leader may withdraw any object of its own whose predecessor is gone.** In the model, stores pruned up to a paused leader's last two objects, and it then removed the whole log. It then spared them if a base was past the hole, and now withdraws nothing.
- **That a hole would be noticed if the leader died before it had withdrawn.** Two objects past it hid it.
- **That only the first failed write can be past a hole.** The model found a second.
- **That release 0.7.0's fence had no gap.** In the model a resumed image creates an old object again, byte for byte, after it was pruned. That then vouches for a second writer that was paused just after it. By reasoning, that is narrower now, and not closed:
  the second writer must also come while a store is half way through its eight objects. The searches of the built rules with three writers did not finish. Those with two, of up to 37 million states, did.

## Costs

- A busy bank makes 2.4 times the creates, and about 2.7 times the objects of the log: 22 million a week at 20 ms, and more with a nearer bucket. Each repeats the books. Restores, scrubs and `verify-archive` read that many more objects. They were not timed.
- An idle bank still writes one object a second, and a bank with no limit four.
- A leader's first object, and a recovery's, is confirmed by a listing, which takes five more calls.

## What is assumed of the bucket

Nothing new: a read or a listing sees every create and removal that ended before it began. AWS's [workshop on S3](https://disaster-recovery.workshop.aws/en/services/storage/s3.html) states that for both, and
[its guide](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-requests.html) describes conditional writes as conditions on the one key that is written. A folder creates by a hard link to a synced file, which fails if the name exists.
The tests on SeaweedFS pass. Amazon's own service was not tried.
