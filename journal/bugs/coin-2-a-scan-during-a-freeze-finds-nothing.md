# coin-2: during a freeze, `restore` and `rescan` said "cleared: 0 sat" of a full wallet

**Found by** a tester of the wallet (a model), on real processes. Release 0.3.0 gave 4.

**How it showed.** The active keyset was frozen, and the wallet's coins were due for a refresh. The command gave 0 and a sum without them. Only standard error named them.

**Cause.** A command does not wait for a swap that a freeze holds up, and the sum left out the coins in swaps. So it did for an unfinished payment of frozen coins.

**Fix.** While coins are in swaps, a scan gives 4 whenever `balance` would. Otherwise those coins wait only for a thaw or a locktime, and the sum has them, as it has other frozen coins.

**Cost.** None.

**Tests.** `a_scan_states_no_sum_while_a_freeze_holds_up_a_refresh` and `a_scans_sum_has_the_frozen_coins_of_an_unfinished_payment`, which failed first.
