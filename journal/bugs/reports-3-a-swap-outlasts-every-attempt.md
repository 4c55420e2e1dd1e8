# reports-3: on a slow line a swap outlasts every attempt

**Found by** a tester who reproduced others' reports (a model).

**How it showed.** At 32 kbit/s a refresh of 264 coins never finished, and held all of them.

**Cause.** An attempt had 10 s in all, and a refresh got one.

**Fix.** The limit doubles after each timeout, within the patience, and a payment waits for the swaps that hold its coins. A refresh has at most 256
coins, so that its body arrives within the bank's 30 s. Counting only silence would not work: the body goes into buffers at once, and the wallet sees
nothing move for 16 s.

**Cost.** The first attempt is wasted. A second attempt at a dead gateway waits longer.

**Test.** `a_swap_that_takes_longer_than_a_first_attempt_gets_a_longer_one`, `no_refresh_is_too_large_for_a_slow_line`.
