# tally-3: two clocks that boot under a minute ahead open a lock that much early

**Found by** a tester who checked a record against the promises (a model). Release 0.3.0 has it too. **Open.**

**How it shows.** After a power cut, two machines boot 45 s ahead. A refund clears 43 s before its locktime. The manual admitted the case, but said that
log time follows by 2 s an hour. It now gives both paces.

**Cause.** No uptime covers an outage, so its length is the middle clock's, if the third is within a minute.

**Why no rule mends it.** Two clocks that are 45 s ahead read just as one that is 45 s behind does, after an outage that is 45 s longer. Taking the earliest
would let one faulty clock shorten an outage, which once [dated a lock 49 s early](../measured-time.md#when-all-three-have-rebooted), and that takes one fault where this takes two.

**What was tried.** To believe neither: while one clock is over 10 s behind the middle one, the outage has no length until the clocks are mended or an operator confirms the time. This test then passed,
and `two_clocks_that_differ_do_not_say_how_long_a_bank_was_down` failed. That one demands that one clock which is 50 s slow costs neither locks nor log time. The two give the bank the same readings, so no
rule passes both, and riding out one fault was kept. Nothing is left to try.

**Test.** `two_clocks_that_boot_a_little_ahead_open_no_lock_early`, an expected failure.
