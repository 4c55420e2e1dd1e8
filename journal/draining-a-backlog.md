# Draining a backlog

## The problem

[The gateway's queue](holding-not-refusing.md) learnt two things. A lane's *capacity* turned "30 s of work" into a bound, and its *usual time* limited the backlog's window. Each could stick.
A trickle [passed for the capacity](bugs/brink-3-a-trickle-passes-for-capacity.md), and a bank that had become a little slower [sat on its backlog](bugs/brink-4-an-idle-bank-sits-on-its-backlog.md).
[Five more thresholds](bugs/load-10-the-storm-has-stragglers.md) had already been tried.

Two aims pull apart. A backlog should get 80% of what new requests leave. And from 2 to 5 s after an overload, new payments should have at most twice their usual p99.
Signers offer room for a queue of 250 ms, since a starved stage is only at its best with large batches. So a backlog that fills the room meets the first aim and misses the second.

## What every design shares

- **The capacity is gone.** A request is refused for the bytes that its lane holds, or for its own age.
- **An outage's backlog gets all the room that new requests leave.** Nothing has shown that the bank is full, and no promise limits p99 that tightly then.
- **So does any backlog** while syncs and distance take over 150 ms, or while no new request has come for 100 ms.
- **A spend [in doubt](bugs/brink-2-a-recorded-spend-is-let-go.md) is never dropped.**

The designs differ only after an overload.

| Design | An overload's backlog may use |
|---|---|
| Room | All the room that new requests leave. It measures nothing. |
| Floor | A window that keeps operations within twice the floor that signers report, or 20 ms. It remembers nothing. |
| **Pause** | A window that keeps them within 1.5 times a base. The backlog pauses in every 1.5 s, at all gateways together, and the base is measured then. |

## The comparison

These are simulated, one seed for each cell. [A patch](../experiments/backlogs/README.md) has the rivals. They ran on a slightly earlier build, on which Pause too got 83 with syncs of 1 s.
In `slower-for-good`, the bank slows down just as 8 s of work begins to pile up. The figure is the backlog's percent of what new payments leave, and it includes the time to notice.

| The bank is slower by | After an outage: 0.7.0 | Now | After an overload: 0.7.0 | Room | Floor | Pause |
|---|--:|--:|--:|--:|--:|--:|
| Syncs of 30 ms | 43 | 99 | 33 | 98 | 56 | 58 |
| Syncs of 200 ms | 30 | 93 | 31 | 98 | 98 | 99 |
| Syncs of 1 s | 26 | 87 | 17, and 3,287 503s | 83 | 83 | 98 |
| Zones 60 ms apart | 30 | 97 | 20 | 95 | **17** | 54 |
| Stores that answer 40 ms late | 41 | 94 | 32 | 94 | **28** | 49 |
| Signers that send 20 ms late | 28 | 82 | 30 | 81 | **28** | 52 |

The trial's new payments are so few that they leave gaps of 100 ms. That is why even a stuck window gets a fifth here, and a hundredth on real processes.

| p99 in ms, before an overload and from 2 s after it | 0.7.0 | Room | Floor | Pause |
|---|---|---|---|---|
| Starved signers | 28, 38 | 25, **286** | 25, 43 | 26, 41 |
| Starved stores | 25, 31 | 18, **414** | 18, 46 | 19, 32 |
| Starved sequencers | 94, 83 | 93, **417** | 93, 100 | 91, 105 |
| Starved disks | 69, 67 | 67, **483** | 67, **141** | 68, 67 |
| Starved links | 79, 64 | 67, **409** | 67, 73 | 67, 70 |

Pause also passes `0..56 --load` and the chaos scenario `saturate`. With clients that wait a minute, `lasting-overload` ends at 115, 115 and 86 ms for sequencers, disks and stores, against 131, 113 and 92 for 0.7.0.
Seeds 0 and 4 of `rude-clients` pass. Seed 2 misses its bound with either queue, at about 400 ms.

**Room** is the simplest and drains best, but it breaks the bound in every starved trial. **Floor** has the old bug wherever a delay is not in the floor. It also feeds on itself: a starved disk's sync takes longer
with a larger batch, so the backlog raises the floor that limits it. **Pause** kept the bounds and cannot stick, so we chose it.

## Wrong guesses

| We tried | What happened |
|---|---|
| Pauses by each gateway's wall clock | Healthy clocks are up to 200 ms off, so gateways timed each other's backlogs. They now go by the leader's clock. |
| A pause of 60 to 150 ms in each second | Starved disks and sequencers need several rounds to shrink their batches. The base crept up, and p99 was 413 and 610 ms after a minute's overload. The pause is now eight times the base. |
| No window while the base is over 150 ms | A base that an earlier busy spell had raised was then never measured again: 478 ms. |
| Letting the base rise between backlogs | The same cause, in 1 starved seed of 25: 81 ms against a bound of 50. Between backlogs it now only falls. |
| Trusting each pause alone | A pause times few operations. Seed 4 of `rude-clients` had 87 and 111 ms, against a bound of 80. Only the first pause after an overload is now trusted alone. |
| Serving an overdue batch a part at a time | Its client may leave midway. Seed 15 of `overload-in-batches` cleared 86%, and 96% once a batch that has begun goes whole. Seed 3 still clears 89%, against a bound of 90. |
| Asking in each tick whether more clients leave than arrive | Batches are given up in lumps, so the window kept opening: p99 was 130 and 212 ms. It is 33 and 125 ms with a memory of 1 s. |
| More leeway for a base over 70 ms | It gained about five points between distant zones. But stores that lagged after a minute's overload raised the base, and p99 was 452 ms. |
| 1.15 or 1.0 times the base for a backlog whose clients are leaving | Any added load doubles a starved disk's sync. p99 was 107 to 215 ms against bounds near 130. Such a backlog now gets 10 ms, and only while more clients leave than arrive. |

## A small backlog needs no window

On many machines, a storm's last 130,000 to 190,000 payments drained at about half of what was spare, beside idle cores. The storm took 22.1 s with the window and 18.8 s without, against a target of 20.
That backlog was under 2 s of work. The window kept new payments quick for a few seconds in which no promise asks for that, and kept the backlog's clients waiting nearly until they timed out.

So at each sign of overload, a queue compares what waits with what it has lately finished. **Under 4 s of work gets all the room, for 4 s,** unless its clients are leaving for good. New payments must have their usual p99 after 5 s,
and the window is back by then whatever has happened. The rate is that of a full bank, and is used once, so it cannot stick.

| A backlog of 2.5 to 3 s, in percent of what new payments leave | With the window | Now |
|---|--:|--:|
| Syncs of 30 ms | 52 | 98 |
| Zones 60 ms apart | 42 | 97 |
| Stores that answer 40 ms late | 47 | 91 |
| Signers that send 20 ms late | 46 | 82 |

The trial now has those four cases, and demands 80% of them and of every outage. Syncs of 200 ms gave 96%, and syncs of 1 s only 70%. Neither has a window, before or after, so the trial leaves them out.
With syncs of 1 s the backlog is gone within a few commits, and we think that the time in which rooms grow is what is lost.

| We tried | What happened |
|---|---|
| Asking in each turn whether the backlog will be gone in time | One slow tick brought the window back, the window lowered the rate, and the answer stayed no. Two of the four cases got 52 and 63%. |
| All the room for a fixed time, whatever the size | Not run. A large overload must be over for new payments within 2 s, so the time would be too short for a storm. |

## A large backlog

These are the same four cases with 8 s of work, one seed each. [The patch](../experiments/backlogs/README.md) has the paced window. The plain one was given the same settings.

| Window | Syncs | Zones | Stores | Signers |
|---|--:|--:|--:|--:|
| **As it is** | 58 | 57 | 49 | 52 |
| A horizon of twice the base | 62 | 59 | 60 | 59 |
| And a quarter of the pauses, once two agree | 69 | 68 | 66 | 63 |
| Counted explicitly, as in FAST TCP | 49 | 46 | 43 | 37 |
| And paced | 54 | 54 | 51 | 44 |
| And with that horizon and those pauses | 69 | 73 | 65 | 63 |

**Pacing, which we had expected most from, only wins back what the explicit window loses.** The other two gain about 12 points together. We kept neither: they still miss 80%, rarer pauses are one more case,
and twice the base is all that the bound on p99 allows, with nothing for the spread of the waits. We did not run them against the lasting overloads.

## On real processes

These are `fast` builds with the rule for small backlogs, on a quiet 32-core machine without IFMA.

**Lost replies.** The bank had 16 cores, and took 50,000 one-coin payments a second over HTTP/2. For 4 s every reply was lost, and each of those requests was then sent twice more, which tripled the load.
Both banks had the same generator. An earlier check had found a p99 of about 3 s. We do not have its command, so this is our reading of it.

| By turns | p99 of the payments due after the loss, ms | The retries had cleared after, s |
|---|---|---|
| 0.6.0 | 105, 103, 100 | 4.2, 4.3, 4.4 |
| Now | 92, 93, 60 | 4.1, 4.1, 4.0 |

The bank was near its ceiling, and kept up. So this does not show what happens when retries overload it.

**Starved parts.** `bench/starve.py` ran once for each part, with three or four banks side by side. [The manual](../docs/storms.md#starved-parts) has the table. The earlier figures are from longer overloads, so they do not compare well.

| Percent of the best rate, at 3 and 10 times | Now, for 6 s | Earlier builds | For, s |
|---|---|---|--:|
| Signers | 100, 98 | 99, 100 | 60 |
| Links | 99, 96 | 98, 98; two of five short runs at 10 times had 89 and 77 | 60 |
| The log's disks | 98, 97 | 85, 44 | 14 |
| Sequencers | 87, 100 | 43, 49, on a busy machine, with a pause of 4.5 s | 8 |
| Stores' disks | 99, 63 | 100, 49 | 14 |
| Stores | 80, 75 | 70, 69 | 14 |
| Gateways | 61, 52 | 66, 63 | 14 |

Four parts miss 90%, and we traced none of them. **Links and disks took 6 s or more to recover,** where links once took 1. We suspected the rule for small backlogs, and ran the links on a busy machine with and without it, once each.
While the backlog drained at 70 to 90% of what was spare, each second's p99 was 31 to 76 ms with the rule and 36 to 65 without. So the likely cause is the window, which keeps p99 near the bound of 50 ms, and single seconds exceed that. The disks were not run again.

## What is left

- **A backlog of over 4 s gets about half of what is left, and not 80%.** A bank that has just slowed waits up to 2.3 s for its first pause, pauses take 8 to 27% of the time, and between them it gets 60 to 70%.
  Where a stage's wait grows as 1 / (1 − load), the two aims cannot both be met: twice the wait of a bank at a tenth of its load is reached at 55%, which is half of what is spare.
  Sending the backlog as bulk work would meet both when signers or stores are the limit, since payments pass it there. That was not built.
- **Seeds 2 and 5 of `rude-clients` miss their bound,** with a p99 of 268 and 201 ms. Both offer 70% of the bank in payments, and queries besides. In seed 2 the bank then clears about 800 a second against 670 new ones.
  So its backlog of 2,200 outlasts the clients' 10 s, and those send again, which is a second overload just when p99 is taken.
- **`overload-in-batches` is near its bound of 90%.** Seed 3 now clears 95%, and seed 15 91 to 92%. Any change of a message redraws their cases, so seed 3 is not known to be mended.
- **It is not smaller.** The dispatcher has one constant more than before the redesign, and about 160 more lines.
