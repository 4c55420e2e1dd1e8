# famine-3: starved followers left the bank without a leader

**Found by** a tester, a model, on real processes.

**How it showed.** While both followers ran for 20 ms in every 1.5 s, nothing cleared for 21 to 53 s. The healthy sequencer was elected again and again, and stepped down each time.

**Cause.** There were three.

- A leader stepped down after 600 ms without a quorum, and nothing that followers did could raise that limit.
- A follower ignores a leader that says that it hears no quorum. After each stall of its own, it therefore dropped the appends that had waited for it.
- A follower refuses votes while it trusts its leader, by a clock that stops during its stalls. So it refused even that leader, once it had stepped down, for many stalls.

**Fix.** A leader remembers the long silences that ended with itself in the lead, the election included. It sits out twice the longest, up to 10 s, and forgets them once another leads. Meanwhile it reports `no_commits`, so
a zone that is really cut off fails `/ready` as soon as before. A follower takes its own last stall off the leader's deafness, and hears out a leader that asks for its vote.

The longest gap between commits in the sequencer's test rig, in 90 s of starving, for twelve seeds:

| | Gaps, s |
|---|---|
| Before | 7, 19, 22, 23, 40, and seven with no commit at all |
| With the leader's patience alone | 5 to 7 in seven, 30, and 74 to 79 in four |
| Also without the follower's own stall in the deafness | 9 to 22. On real processes, 10, 12 and 47 |
| With all three, in 50 s of starving | 5 to 17 |

On real processes the longest gaps were then 7.0, 4.9 and 10.5 s.

The tester's remedy was to double the limit after each such term. It was not built, since each doubling would cost an election of several stalls.

**What is left.** The first silence still costs one election, since a leader cannot yet tell it from a cut. With stalls of 1.5 s that can take over 15 s.

**Cost.** For a few minutes after such a silence, a leader that is cut off keeps its signers' claims for up to 10 s, unless they hear of its successor.

**Test.** `starved_followers_slow_the_commits_and_do_not_stop_them`.
