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

**A fix that was undone.** The flood takes the cores in two ways, and stopping either one leaves it the other. At the signers, the smallest window still keeps the background threads busy. The suspects' share of 1/32
held only while payments waited at the gateway, and here they wait at the signers. At the gateway, a line that nobody else wants gets the whole thread, and spins on 503s.

- Suspects kept to their share for 2 s after any signer said that a payment had waited 2 ms, so long as this gateway had payments in progress and they were not stalled.
- While suspects waited for that reason, clients in debt got half a millisecond in ten. They stood in a line of their own, so large swaps and pollers lost nothing.
  A replayer is no suspect by its own record, so a replay that was shed put a client without credit just into debt.

In these trials the whole back line rested. Each cell has three runs.

| A payment waits, and that counts for | Share | Rest, ms | Forgeries | Replays |
|---|---|--:|---|---|
| Neither rule | | | 5,439 to 6,783 | 3,768 to 4,653 |
| Always | Yes | None | 4,555 to 5,374 | 2,195 to 4,178 |
| 2 ms, 2 s | No | 10 | 2,228 to 2,687 | 260 to 631 |
| 10 ms, 0.5 s | Yes | 4 | 618 to 2,769 | 532 to 2,736 |
| 2 ms, 0.5 s | Yes | 4 | 270 to 1,597 | 146 to 432 |
| 2 ms, 2 s | Yes | 4 | 203 to 226 | 129 to 272 |
| 10 ms, 2 s | Yes | 10 | 105 to 258 | 120 to 561 |
| **2 ms, 2 s** | Yes | 10 | 77 to 98 | 97 to 135 |

The sign must be faint and remembered long, since the remedy takes it away. Resting the whole back line for 10 ms made payments and large swaps slower on four cores, which is why debtors got their own.
As committed in 9448be76, in turn with the old build:

| Flood | Before | After |
|---|---|---|
| forgeries, six runs | 5,079 to 6,226 | 81 to 295 |
| replays, six runs | 1,114 to 4,194 | 77 to 160 |
| forgeries-by-proxy | 3,899 to 4,850 | 96 to 195 |
| many-addresses | 5,472 to 6,554 | 112 to 148 |
| resets | 4,751 to 5,210 | 140 to 432 |
| large-replays | 3,375 to 3,555 | 220 to 909 |
| status | 3,506 to 4,030 | 3,260 to 4,096 |

**Why it was undone.** We had thought that honest clients would pay only during a flood. But two spent coins make a suspect, and with no flood at all such tills waited over 10 s or got 503s:
see [queue-1](queue-1-honest-suspects-wait.md). That is worse than a flood on a machine with two cores. Both rules are gone, since the second acted only through the first. The column "Before" holds again, though it was not measured again.

**It is open.** What is left to try is a share for each network, in place of one for the lane, with a way to tell a flood's network from a till's. That would not help against many addresses. The status lane needs
something else again: the same rule there would hold honest pollers to a small share of a trickle of payments.

We weighed that share and did not build it. It would pass the test below, but by the table a share alone leaves forgeries at 4.6 s or more. It helps only together with a rest for the flood's line, and only a quiet machine can
tune the two. It would also hold the tills behind a flood's address to the flood's share, which is queue-1 again for them.

**Test.** `forgeries_keep_to_their_share_while_payments_wait_at_a_signer`, in `crates/roles/gateway/tests/gateway/suspects.rs`, is expected to fail. It shows the signers' half of the cause. The delay itself depends on the
kernel's scheduler, which the simulator does not model.

**On rooms** it is the same. In one run each, payments' p99 was 4.3 s beside forgeries, 1.6 beside replays and 1.9 beside status queries, and 76 ms alone.

## A share for waste alone

Three rules now hold a flood, and the tests of honest suspects pass.

- **The lane yields only while it is flooded:** its queue has stood for 250 ms, and three quarters of its latest spends were refused or replayed. Honest tills succeed, so they never make it so, and an unpaid mint is no refusal.
  An overdraft is forgiven after a second, so a till behind a flood of large swaps waits about that long. A newcomer is judged by its own size if that is below the mean, or such a flood would have it shed.
- **A client without credit whose bulk work was shed goes last,** until it has an answer, and that line gets a twentieth of the thread. This covers status too.
- **One forgery makes a suspect of a client that has never paid.** With the first two rules alone, 26,000 forgeries were still checked, which is two for each of the 12,000 connections.

| Payments' p99 in ms, one run each on two cores | Before | The first two rules | All three |
|---|--:|--:|--:|
| none | 66 | 71 | 90 |
| forgeries | 3,047 | 1,810 | 145 |
| many-addresses | 1,966 | 1,221 | **680** |
| replays | 618 | 94 | 78 |
| large-replays | 1,958 | 165 | 170 |
| resets | 1,245 | 157 | 95 |
| status | 1,901 | 508 | 177 |

The last column is of a later commit, with a cheaper gateway too. Our first test of the forgiveness did not keep the lane flooded, and hid that it never happened on a busy gateway.

**What is open.** A connection's first spend cannot be told from a payment, and each address has a turn of its own. Honest large swaps share the threads of low priority with the flood, and took up to 1.8 s.

**No sure test:** `bench/one_client.py` shows it on some machines.
