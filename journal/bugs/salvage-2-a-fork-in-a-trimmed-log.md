# salvage-2: a fork that only a trimmed log holds is erased

- **Found by** reading the code, while the [choice between forks](../whom-a-recovery-hears.md) was rewritten.
- **How it showed.** One trimmed log held a fork with confirmed spends, and every store was on the other. `recover` stated a loss and gave up the log's spends.
- **Cause.** A union would have given two records to a key that both forks wrote, so one fork had to go whole. An earlier fix covered only a fork without payments.
- **Fix.** With [pooling](../pooling.md), the first record of a key stands, and a retry succeeds by any of its inputs. Both forks are kept.
- **Cost.** A coin that both forks spent shows as `deficit`. After a recovery, a refusal reads every input.
- **Tests.** `a_fork_that_only_a_trimmed_log_holds_is_pooled_with_the_stores`.
