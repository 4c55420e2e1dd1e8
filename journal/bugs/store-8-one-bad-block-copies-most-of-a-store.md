# store-8: one bad block makes a store copy most of its records

**Found by** a tester of the stores (a model).

**How it shows.** One bit was flipped in a run of 4 KiB, on a disk that was 80% full. The store copied most of its records again, and died of a full
disk at each start.

**Cause.** A block's damage reaches from its first key to the next block, which in a run of one block is the end of the key space. The repair copies
those slots on every shelf, beside what it has.

**It is open.** No fix has been tried.

**Test.** `one_bad_block_is_mended_on_a_disk_that_is_four_fifths_full`, in `crates/store/tests/cases/thrift.rs`, is marked as expected to fail. It
runs stores on simulated disks.
