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

## What is left

- **After an overload of a quick bank, the backlog gets about half of what is left, and not 80%.** A bank that has just slowed waits up to 2.3 s for its first pause. Pauses take 8 to 27% of the time. And the window sends in bursts,
  which queue behind themselves: in the gateway's tests it gets 37% of a signer that is 100 ms away. Pacing the window is the next thing to try. Where a starved stage needs its long queue, the two aims cannot both be met.
- **It is not smaller.** The dispatcher has as many constants as before, and about 140 more lines.
- **On real processes only the finders' scripts ran,** on five cores of a busy machine. [Their figures](bugs/brink-4-an-idle-bank-sits-on-its-backlog.md) are single runs or pairs. The storm of lost replies at 50,000 payments a second,
  `bench/starve.py` and the storm on many machines have not been run with this queue.
