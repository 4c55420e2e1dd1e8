# load-2: starved sequencers, stores and disks recover late

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/starve.py` they paused for up to 4 s, cleared as little as 58% of their best, and took over 4 s to recover. On b30c74f,
3 of the 50 starved trials in `tallow-sim 0..140 --load` clear 79 to 89%, against a bound of 90.

**Two causes are mended.** A gateway took each pause for an outage, and admitted all that arrived during it. Under ten times the load, a pause of 0.8 s left
5 s of work. A lane that is shedding knows its rate, so its excuse now grows only at that rate. A lane that is not shedding admits everything, as before.

We did not simply refuse the excuse to such a lane. One client's flood would then have every honest payer shed during a failover.

**Test.** `a_starved_leaders_pause_does_not_excuse_an_overloads_backlog`, in `crates/roles/gateway/tests/gateway/admission.rs`.

**The second was our own rule** that work never goes to a farther signer which a nearer gateway needs. We counted the bytes on each link in a trial that cleared 75%. With a zone down, two
links between gateways and signers were full, and the other two were nearly idle. The load that measures the best seldom leaves a queue standing, so it used all four. The rule is deleted, with its field in pings and pongs.

| | With the rule | Without |
|---|---|---|
| `tallow-sim 0..16 --load starved-links`, seeds that miss a bound | 8 | 0 |
| `bench/starve.py --part signer`, the lower share in each run | 80, 85 and 72%, on an earlier day | 97, 99 and 99% |

**Cost.** [The rule had shortened](../starved-parts.md#the-storms) the wallet-shaped storm from 39 s to about 36, on machines whose network was the limit. We could not measure that again. The simulator's other starved
parts clear up to 6 points less of their best, and the lowest in `0..56` is now 92%.

**Three more causes made starved sequencers miss in the simulator,** in about one trial of five, with as little as 71% of their best. We logged the leader's bytes by kind, and each time that a store changed its source.

1. **The leader fed a store, or not, by chance.** That is a quarter of its work. It told its zone's stores to go elsewhere only above 40 MB a second, which a starved one never reaches. It now does so when its turns come late, too.
2. **Stores went from source to source,** about twice a second each. Under overload commits come in large batches, so each sequencer is silent, slow or behind in its turn, and each move has records sent again. Beside a crowded leader a store now allows
   its source 500 ms, and calls none slow.
3. **A busy leader was taken for a slow one,** and handed over. Most pings meet one of its long turns and only a quarter meet a follower's, so the medians were 76 and 9 ms. The limit now adds the length of the follower's own longer turns.

| Starved sequencers, in seeds from 1,000 | Trials that missed a bound |
|---|--:|
| Before | 6 of 25 |
| The first two | 4 of 16 |
| And the leader may be six times as slow to answer as a follower, not twice | 0 of 32 |
| Instead, the limit adds four times what the follower's median is above its least | 4 of 48 |
| **Instead, it adds what the seventh eighth is above the least** | None of those four, and 1 of 100 new seeds |

The third row would have left a leader in place that is 60 ms late, between zones that are 20 ms apart. The first cause alone lifted two failing seeds only from 74 and 87% to 79 and 91.
All of `tallow-sim 0..420 --load` then passed, where seven or eight used to miss. We did not trace the one miss, which cleared 87%.

**Cost.** For about half a second after a leader has stalled for 80 ms, and for as long as it stays behind, a store takes 500 ms and not 75 to leave a source that has frozen. Signers read from other replicas meanwhile. Noisy
followers are slower to depose a slow leader. None of this was timed on real processes.

**Tests.** `a_leader_whose_turns_come_late_is_crowded_however_little_it_commits`, `beside_a_crowded_leader_stores_sit_out_their_sources_long_turns_but_not_a_failure` and
`a_leaders_long_turns_are_no_cause_for_complaint_if_its_followers_often_have_them_too`.

**The rest is open.** Stores' disks at 2 MB/s, in three runs after the first change, cleared 100% of their best at three times the load, and 52, 62 and 48% at ten times.
The slower recovery took over 4 s, 1 s and over 4 s. After both changes, [links met every target in two runs of three](load-3-connections-outgrow-the-room.md). For
sequencers, stores and the log's disks the benchmark gave no verdict: on that machine the unstarved bank was too slow for it.

**Test of what is open.** `starved_sequencers_clear_nine_tenths_of_their_best`, in `crates/checks/sim/tests/starved.rs`, is marked as expected to fail. The usual trial now misses too seldom for it, so it runs one with the same bounds whose
sequencers are four times as slow again. That missed in 12 seeds of 18 before these changes, and in 8 of 18 after. The simulator's stores' disks are never the limit.

**Two more causes are mended,** with the change to [rooms](../rooms.md). The leader started a turn's barriers before it judged that turn's claims, and sent its answers to barriers before its verdicts. A signer takes a late claim that a barrier
has overtaken for lost, so a slow leader was sent many claims twice. The test is `a_read_index_is_answered_after_the_claims_that_came_before_it_in_the_same_turn`.

The marked test still fails. At 250 payments a second, polls, probes, pings and hellos are a quarter to a third of a sequencer's bytes, and they grow when it is late.

**Starved stores missed in the simulator** with 89%, in `tallow-sim 267 --load` at a23dc10a, and in seed 1 on the way to 28fb6ab3. We traced the second. Stores made 3.6 µs of look-ups for each payment, against 2.6 at their best. Most of the copies came in the burst's first
half second: every replica was late at once, and 8,800 look-ups were queued again for 4,600 that were asked. A read is now not copied while all replicas are silent for longer than usual, nor while its store is answering at the pace that it lately has. That seed then cleared 96%.
The cost is that a copy can come 10 ms later, or at twice the store's latest wait. The test is `a_sudden_load_that_makes_every_replica_late_is_not_copied`.

Before that change, one run of `bench/starve.py --part store` on rooms cleared 100% at three times and 85% at ten, with a pause of 0.1 s, and recovered in 1 s. For sequencers and stores' disks that machine, without IFMA, was again too slow to give a verdict.

**CI's allowance.** All of `0..56 --load` passed at 6edf9152, and CI briefly allowed no miss. At df8bf16b, `22 --load` missed: with starved disks and a zone down, p99 was still 3 s from 2 s after a tenfold overload.
It was not traced. CI now allows one miss, where 0.4.0 allowed four.

**Seed 22 was a [false floor](../timing-syncs.md).** Starved sequencers also have [less to do](../asking-less.md). The marked trial misses in 7 seeds of 36, where it missed in 9 of 18, and its worst share is 78%, where it was 9.
In the worst that we traced, the leader was always busy and spent four fifths of its time on claims and appends, at 290 a second. The trial had taken its best to be 331, from three or four batches.

**On real processes,** at f30bd4bc, one run of starved stores met every target. Stores' disks cleared 74% at ten times the load, and had not recovered after 4 s. By then they cleared 1,150 a second of a steady 1,290, so their limit seems to fall as their files grow.
Starved sequencers cleared 39 a second while the benchmark looked for their limit. At about 72e92478 they cleared 4,700 there in two runs, which is too much for it to give a verdict.

**On a quiet machine** [three causes were traced](../targets-on-a-quiet-machine.md#starved-parts): rooms that stop growing when any payment takes 250 ms, a young log's zeros, and a benchmark that misjudged recovery.

**The last ordinary misses** were starved links with a zone down. Just before 0bf62b8a, `0..48 --load starved-links,starved-links,cold-gateway` had 14 such runs, and two missed: seed 3 recovered late, and seed 25 cleared 88%.
The links between gateways and signers seem to be the limit there. A signer cannot see their queue, and the gateways have over half a second of work in flight. Since b7585ab9 a gateway sends less over such a link.
At d763a854, `0..40 --load starved-links` and `0..110 --load` all passed, and CI now allows no miss.

The search went on, and `167 --load` missed at d763a854: a cold gateway whose signers had moved 100 ms away gave 24,518 503s. It took the longer path for a queue on its links.
An idle gateway's pings now set the usual round trip. That seed then passed, and so did `0..36 --load cold-gateway,cold-gateway,starved-links`.
`21 --load overload-in-batches` missed its bound on p99 at about d4b64d27: see [signers](../signer-speed.md).
