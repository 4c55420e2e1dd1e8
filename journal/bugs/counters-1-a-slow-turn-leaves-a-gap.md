# counters-1: on a slow machine a sale went past the gap that other wallets cross

**Found by** the test suite, on a busy machine.

**How it showed.** A folder of 0.2.0 had 45 take-backs open, on 450 counters. The bank would refuse each and so free them. After a `receive`, a restore with a gap of 300 missed its coins.

**Cause.** A take-back that waits for a lock is tried once in each command, but only within one turn of 3 s. A slow machine did not get through all 45, and the sale's second swap then took the next counters.

**Fix.** While swaps hold counters beyond the invoices', a command gives each its try before it goes on, however many turns that takes within its patience.

**Cost.** Such a command can take longer on a slow line.

**Test.** `a_sale_waits_for_the_refusals_that_free_its_counters`. One slow swap was not enough to show it, since the next turn caught up; it takes two.
