# load-2: starved sequencers, stores and disks recover late

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/starve.py` they paused for up to 4 s, cleared as little as 58% of their best, and took over 4 s to recover. On b30c74f,
3 of the 50 starved trials in `tallow-sim 0..140 --load` clear 79 to 89%, against a bound of 90.

**Cause.** One cause is known: a gateway takes each pause for an outage, and admits all that arrives during it. The lost throughput is not explained.

**It is open.**

**Test.** `a_starved_leaders_pause_does_not_excuse_an_overloads_backlog`, in `crates/gateway/tests/gateway/admission.rs`, is marked as expected to
fail. It shows the known cause: after a pause of 0.8 s under ten times the load, payments still wait 5 s when they should have recovered. The trials
miss too rarely, and by too little, to make a sure test.
