# wallet-1: one lost message lets a wallet's coins expire

**Found by** a tester of the wallet (a model).

**How it showed.** A yearly `balance` lost the one request of its refresh, gave up after 0.3 s and exited with 0. A year later all 1,000 had expired.

**Cause.** Only the command's own deal was repeated. Everything else got one try, and `balance` had no deal of its own and no status but 0.

**Fix.** Every command now repeats the swaps that hold the wallet's own coins, and `balance` repeats all that can end: see [one
deadline](../one-deadline.md). It exits with 4 unless `Wallet::is_up_to_date`, which also counts an open scan, a silent bank and stale coins that are
frozen.

**Cost.** `balance` gives 4 where it gave 0, and still prints the balance. While the bank cannot answer a refresh, `invoice` waits out its patience
before it prints.

**Test.** `balance_repeats_a_refresh_and_gives_0_only_once_it_is_done`.
