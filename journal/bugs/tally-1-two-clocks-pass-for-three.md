# tally-1: two wrong clocks open a lock early if the third zone had lost its vote

**Found by** a tester who checked a record against the promises (a model). Release 0.3.0 has it too.

**How it showed.** A zone lost power, and after a minute its vote. Then the others lost power. All three booted, two of them 100 s ahead. Log time
followed those two, and a refund cleared 83 s before its locktime. The manual says that this takes three wrong clocks.

**Cause.** An outage's length was believed once every *voter* agreed, and there were two. The estimate was recorded before the third was seated again.

**Fix.** It takes three clocks. So does the first time of a new bank, which had the same rule.

**Cost.** If a zone stays down through a power cut of over a minute, log time stays behind until that zone votes again or an operator confirms the time.
That was already so if the zone had kept its vote.

**Test.** `a_demoted_voters_clock_must_confirm_an_outage_too`.
