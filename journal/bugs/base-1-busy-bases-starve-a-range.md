# base-1: while other ranges keep getting bases, nobody stands in for a store that cannot reach the archive

**Found by** the simulator with `--heal --archive`, in one seed of 40.

**How it showed.** One zone was cut off from the archive, bases were due every few seconds, and healing had cut the keys into eight ranges. For a minute the other zones wrote bases of six
ranges again and again, and none of the other two. No signer signed a statement meanwhile, since the archive counted as lacking the books. No answer was wrong.

**Cause.** A range's replicas take turns by rank, each waiting longer than the one before. A store had one such wait for all of its
ranges, and started it again when any draft in the archive grew. So if bases were written without a pause, only the first in rank ever wrote.

**Fix.** `store/src/exporter/mod.rs` keeps a wait for each range, and begins with the range that has waited longest.

**Test.** `restoring::a_replica_stands_in_for_one_that_is_cut_off_though_other_ranges_get_bases_without_a_pause` in `tallow-store`. The mutant `EachRangeWaits` brings the shared wait back.
