# kb-16: a sale that was refused as late cleared once an operator set time back

**Found by** the project's own work on [expiry-1](expiry-1-a-late-swap-clears-when-time-goes-back.md).

**Symptom.** A swap got 90003. The clocks went back, an operator confirmed the earlier time, and a delayed copy of the swap cleared. Its wallet had dropped the outputs.

**Cause.** The log notes the furthest time reached, and no sale that expired before it may clear. `confirm-time` lowered the note, so that clocks which had been a year ahead would not stop a year of sales.

**Fix.** Nothing lowers it. We had asked which of the two times was true, but that does not matter: the refusal was sent either way. Four things came with it.

- A recovery keeps the furthest time of every log, store and archive that it reads. Before, only the clocks stood in for a history that was given up.
- Lowering the note also opened the days that fast clocks had closed. Without that, no statement would close until the wrong time came. It is now an entry of its own, `ReopenDays`, and old logs replay as before.
- A swap of treasury notes was exempt from the note, along with the treasury's orders, whose expiry is not final. A sale is now late whoever pays for it.
- A bank that has issued nothing makes no note, since no coin existed to be refused. That spares the likeliest case, which is wrong clocks at the first start.

**Cost.** If a bank with coins has been ahead, sales that expire before that time get a 503 until it comes, and an alarm says so. Since [kb-30](kb-30-three-clocks-boot-ahead.md), it gets far ahead only
from its first start, or if a second clock confirms the wrong time.

**What is left** needs an accepted loss of every copy that had the later time, and clocks that are set before it. A bank that stopped at the backup's time would leave the same disks and clocks, and must clear the sale.

**Tests.** `a_sale_that_was_too_late_stays_so_when_an_operator_sets_time_back`, `a_recovery_keeps_the_furthest_time_of_every_history_that_it_reads` and `confirming_an_earlier_day_opens_it_again`. The simulator's judge had excused a late sale after any rewind, and no longer does.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Have each recovery with a loss raise the furthest time by a margin.** No margin is enough, since the lost history may have run for any time. And every sale that expires within it would get a 503.
- **Take the time from the archive's server.** That helps only where one is declared independent, and the case needs the archive to be lost too.

**Verdict:** what is left stands. It needs an accepted loss, which the promises except. It now has a marked test, `a_sale_that_was_too_late_stays_so_when_every_disk_and_clock_goes_back`.
