# load-3: a lane's queue outgrows its two seconds

**Found by** the project's own benchmarks.

**How it shows.** Eight connections that flooded in turn made a lane 7 s deep. The benchmark's load was changed at the time, and the rule was not.

**Cause.** A newcomer is judged by the work that it would wait for, so each further connection is admitted up to its fair share on top of a full room.

**It is open.**

**Test.** `connections_that_flood_in_turn_share_one_room`, in `crates/gateway/tests/gateway/admission.rs`, is marked as expected to fail. It is
scripted: the longest wait is 4.4 s with eight connections, and 2.0 with one.
