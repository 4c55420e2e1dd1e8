# bolt-5: a few spends with the largest locks held up every other large swap

**Found by** a tester of recent fixes (a model). No release had it.

**How it showed.** Four clients kept swapping 1,000 coins of 14 keys and 7 signatures, on signers with one thread and portable arithmetic. Honest swaps of 128 coins got 503s, and waited for seconds.

**Cause.** Since [api-9](api-9-locks-refuse-good-witnesses.md#the-limit) such a request can take a signer seconds. The signer does it in turns, but the gateway sent it nothing else to do: one request
overdraws its lane's window until it is answered, so three shut the lane. Those of suspects shut the suspects' lane in the same way.

**Fix.** A spend of over 16,000 units of work has a lane of its own, whoever sends it. A full swap of plain coins is 2,000, and one of coins locked to one key is at most 10,000. No verdict changes.

**What we guessed wrongly.** That the slow lane protected others. We had timed only refused requests, whose senders become suspects and leave the large lane, and only on the batch engine.

Charging more for the checks would not help, since the request is already far larger than any window. Sending it to the suspects' lane would hold up honest suspects.

| Swaps of 128 coins beside them: median, worst, 503s | Before | After |
|---|--:|--:|
| The largest locks clear | 224 ms, 2.7 s, 12 | 32 ms, 77 ms, 0 |
| Their last witness is wrong | 4.1 s, 5.1 s, 21 | 27 ms, 59 ms, 0 |

Each is one run of 20 s on a busy machine. The largest requests themselves took as long as before.

**Cost.** While payments are waiting, such spends get 1/32 of a unit for each of theirs, where they shared 1/8. They still wait for each other, forged or not. A gateway thread may hold 16 MiB more, and
parses such a request before it sheds it. The metrics have a lane `locks`.

**Tests.** `the_largest_locks_hold_up_no_other_large_swap_and_clear_too` and `the_largest_locks_of_suspects_hold_up_no_other_suspect`. Both failed first.
