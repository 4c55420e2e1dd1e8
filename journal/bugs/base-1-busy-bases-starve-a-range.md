# base-1: while other ranges keep getting bases, nobody stands in for a store that cannot reach the archive

**Found by** the simulator with `--heal --archive`, in one seed of 40. It is not fixed.

**How it showed.** One zone was cut off from the archive, bases were due every few seconds, and healing had cut the keys into eight ranges. For a minute the other zones wrote bases of six
ranges again and again, and none of the other two. No signer signed a statement meanwhile, since the archive counted as lacking the books. No answer was wrong.

**Likely cause,** which was read in `store/src/exporter.rs` and not proven by a fix. A range's replicas take turns by rank, each waiting longer than the one before. A store has one such wait for all of its
ranges, and starts it again when any draft in the archive grows. So if bases are written without a pause, only the first in rank ever writes. With `base_every` of seven days there is a pause unless bases take that long.

**A fix** would keep the wait for each range.

**No test yet.**
