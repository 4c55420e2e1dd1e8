# tinker-3: while the previous keyset still signed, a file that was put back missed its lost copy's coins there

**Fixed.** Found by a tester (a model), in the fix of [ebb-13](ebb-13-a-search-came-too-early.md), before any release had it.

**How it showed.** `renew` gave 1,024 of 1,124, for up to a tenth of an epoch.

**Cause.** That fix put off the search of the previous keyset, and the probe for a copy asked only about the active one.

**Fix.** The probe also asks about the next counter of each earlier keyset that still signs. That is one more small request in those days.

**Test.** `a_snapshot_notices_what_its_lost_copy_received_in_a_keyset_that_still_signs`.
