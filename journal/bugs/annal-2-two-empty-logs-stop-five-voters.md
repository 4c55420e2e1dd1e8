# annal-2 (also helm-10): with spares, two empty logs stop the bank

**Found by** the tester who kept a record of requests, a model, on real processes of 0.7.0.

**How it showed.** Zone b lost power, and 8 s later zone c lost its disks. With every node back, nothing cleared, and `status` said "history lost". A bank without spares rides that out. Nothing was lost.

**Cause.** `assess` in `rejoin.rs` stops at two damaged logs, as is right for three voters. With five, a committed entry was on three.

**Fix.** A sequencer stays out only if the damaged and the silent voters could make a majority. That is the old rule for three voters, and leaves five the same margin: one holder of every commit.

**Tests.** `five_voters_outlast_a_zone_that_reboots_and_another_that_comes_back_empty`, which failed before, and `of_five_voters_two_may_be_empty_while_the_other_three_report`.
