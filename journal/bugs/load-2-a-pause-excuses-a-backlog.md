# load-2: starved sequencers, stores and disks recover late

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/starve.py` they paused for up to 4 s, cleared as little as 58% of their best, and took over 4 s to recover. On b30c74f,
3 of the 50 starved trials in `tallow-sim 0..140 --load` clear 79 to 89%, against a bound of 90.

**Two causes are mended.** A gateway took each pause for an outage, and admitted all that arrived during it. Under ten times the load, a pause of 0.8 s left
5 s of work. A lane that is shedding knows its rate, so its excuse now grows only at that rate. A lane that is not shedding admits everything, as before.

We did not simply refuse the excuse to such a lane. One client's flood would then have every honest payer shed during a failover.

**Test.** `a_starved_leaders_pause_does_not_excuse_an_overloads_backlog`, in `crates/gateway/tests/gateway/admission.rs`.

**The second was our own rule** that work never goes to a farther signer which a nearer gateway needs. We counted the bytes on each link in a trial that cleared 75%. With a zone down, two
links between gateways and signers were full, and the other two were nearly idle. The load that measures the best seldom leaves a queue standing, so it used all four. The rule is deleted, with its field in pings and pongs.

| | With the rule | Without |
|---|---|---|
| `tallow-sim 0..16 --load starved-links`, seeds that miss a bound | 8 | 0 |
| `bench/starve.py --part signer`, the lower share in each run | 80, 85 and 72%, on an earlier day | 97, 99 and 99% |

**Cost.** [The rule had shortened](../starved-parts.md#the-storms) the wallet-shaped storm from 39 s to about 36, on machines whose network was the limit. We could not measure that again. The simulator's other starved
parts clear up to 6 points less of their best, and the lowest in `0..56` is now 92%.

**The rest is open.** Stores' disks at 2 MB/s, in three runs after the first change, cleared 100% of their best at three times the load, and 52, 62 and 48% at ten times.
The slower recovery took over 4 s, 1 s and over 4 s. After both changes, [links met every target in two runs of three](load-3-connections-outgrow-the-room.md). For
sequencers, stores and the log's disks the benchmark gave no verdict: on that machine the unstarved bank was too slow for it.

**Test of what is open.** Of 30 simulated trials of starved sequencers, about five miss a bound, and two seeds did so in every build that we tried, with 71 to 81% of their best.
`starved_sequencers_clear_nine_tenths_of_their_best`, in `crates/sim/tests/starved.rs`, runs those first, and is marked as expected to fail. The simulator's stores' disks are never the limit.
