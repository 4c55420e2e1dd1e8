# tally-3: two clocks that boot under a minute ahead opened a lock that much early

**Found by** a tester who checked a record against the promises (a model). Releases 0.3.0 and 0.4.0 have it.

**How it showed.** After a power cut, two machines booted 45 s ahead. A refund cleared 43 s before its locktime.

**Cause.** No uptime covers an outage, so its length is the middle clock's, if the third is within a minute.

**A wrong proof.** Two clocks that are 45 s ahead read just as one that is 45 s behind does, after an outage that is 45 s longer. Taking the earliest
clock once [dated a lock 49 s early](../measured-time.md#when-all-three-have-rebooted), and believing neither stopped new locks for one faulty clock.
We concluded that no rule could pass both cases. But that took the time by which locks open and the time from which they are dated for one number.

**Fix.** Log time passes no wall clock that is within a minute of the quorum's. Locks are still dated by the middle clock. Each number now errs in the
direction that costs only time: a lock may open late, and never early.

**Cost.** One clock that is slow by under a minute now holds log time back by its error, so refunds open and keysets rotate that much late. `/v1/time`
reports it as `lag`. Two tests demanded that such a clock cost nothing, and now allow its error:
`two_clocks_that_differ_do_not_say_how_long_a_bank_was_down` and `a_clock_that_goes_back_while_a_voter_is_down_takes_nothing_off_an_outage`.

**What is left.** The right clock must be heard. Two that agree, with the third machine down, are all the evidence that there is, and the bank must
keep time with a zone down. `docs/promises.md` lists that case.

**Test.** `two_clocks_that_boot_a_little_ahead_open_no_lock_early`, and the mutant `EarliestClock`.
