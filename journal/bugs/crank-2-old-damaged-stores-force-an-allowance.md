# crank-2: damaged stores that are also old still forced an allowance for all money ever spent

**Found by** a tester of recovery (a model). It is what the fix of [shelf-4](shelf-4-damaged-stores-forced-an-allowance.md) left.

**How it showed.**

1. Three times, issue and spend 100 coins of 1, and restart the stores. Each then has three large runs.
2. Issue one more coin, restart the stores, and back them up.
3. Spend that coin. Restart the stores and sequencers in turn until the logs are trimmed.
4. Put back the stores' backups, delete a different large run from each, and start them.

`recover --accept-loss 1` exits with 1. It says that spends are "on no store", and demands 602, which can never be lowered. Afterwards the 300 coins are spent, and only the last coin is not.
With current disks in step 4, the loss is unknown and the amount of 1 is taken.

**Cause,** by reading. A store that the log no longer reaches withdraws its records. `RecordHoldings::damaged` comes from `Engine::damaged`, which leaves out withdrawn damage.
So the plan never gets `Doubt::Unreadable`.

**Fix.** A store reports the damage in its withdrawn runs too, unless those are of another history. Reporting `withdrawn_damage` alone failed, since damage that was found before the withdrawal is not moved there.

**Cost.** The loss is then called unknown, as in shelf-4, and the recount after pooling finds what is missing.
That also happens if only one of three such old stores is damaged: a loss that was bounded by 1 is now unknown, so the feeds' numbers jump. The fix was kept, since the allowance could never be lowered.

**Test.** `a_damaged_store_that_the_log_no_longer_reaches_still_reports_its_damage`. It shows the cause in the store, and not the amount.
