# lap-1: a wallet's log was never trimmed

- **Found by** reading, before any release had the database.
- **How it showed.** If each commit wrote one key, higher than the last, the log kept every entry, and each command read them all. No answer was wrong.
- **Cause.** The log is trimmed when a lap over the recent rows reaches the last one. Each commit moved one row, and added one ahead of the lap.
- **Weighed.** Ending a lap at the key that was last when it began fails if that key is in a later table.
- **Fix.** A lap that has lasted three times its planned length moves a growing share of the rows, and all of them at four times. Laps have since been [replaced](../merchant-speed.md).
- **Test.** `the_log_stays_short_when_each_commit_writes_one_higher_key`.
