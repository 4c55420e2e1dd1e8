# load-4: one client's forgeries hold honest payments on slow signers

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/one_client.py`, on two cores with `--arithmetic library`, honest payments had a p99 of 1.9 to 2.4 s on one machine, and
about 0.1 s on another.

**Cause.** Suspects' work runs on threads of low priority, and [that helped on only one of the two machines](../starved-parts.md#floods-on-slow-signers). On a third it shows in
every run. The threads' times on four cores suggest why. The flood's client took 0.3 of a core, the gateway 0.45 and the other event loops 0.7, all at a higher priority than payments'
arithmetic, which needs 0.35 to 0.5. On two cores that leaves too little. Once payments wait, the suspects' lane is shed, and the flood and the gateway then spin on 503s.

These are payments' p99s in ms on two cores of an AMD EPYC VM, with other benchmarks beside them. With no flood they were 41 to 82.

| Tried | Forgeries | Replays |
|---|---|---|
| Nothing, in 12 runs | 2,523 to 5,669 | 2,474 to 4,555 |
| Background threads at niceness 19, not 10, in 6 | 1,475 to 6,324 | 65 to 2,966 |
| Suspects are shed only for memory | 2,523, 1,221, 1,311 | 3,162, 3,359, 4,260 |
| That, with niceness 15 | 4,948, 4,686, 3,506 | 185, 5,636, 557 |
| That, with niceness 19 | 496, 164, 121 | 2,015, 1,909, 2,441 |

None was kept. The last helps only against floods that fit in the lane's memory, honest large swaps then take 1 to 2.5 s, and stores' merges share that niceness.
Not tried: resting the back line while payments wait for signers, which would slow every kind of flood, and also the 503s of a real overload.

**It is open.**

**No sure test.** It depends on the kernel's scheduler and on the machine, which the simulator does not model.
