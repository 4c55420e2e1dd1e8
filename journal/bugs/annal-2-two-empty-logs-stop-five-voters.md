# annal-2 (also helm-10): with spares, two empty logs stop the bank

**Found by** the tester who kept a record of requests, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** Zone b lost power, and 8 s later zone c lost its disks. With every node back, nothing cleared, and `status` said "history lost". A bank without spares rides that out. Nothing was lost.

**Cause.** `assess` in `rejoin.rs` stops at two damaged logs, as is right for three voters. With five, a committed entry was on three.

**A likely fix.** Stop only if the damaged and silent voters could make a majority.

**Test.** `five_voters_outlast_a_zone_that_reboots_and_another_that_comes_back_empty` is expected to fail.
