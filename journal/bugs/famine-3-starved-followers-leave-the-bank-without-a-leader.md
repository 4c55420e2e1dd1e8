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

**A fourth cause.** With one follower dead and the other starved, the tester's script still met a gap of 29.3 s on a busy machine. A candidate gives up on an election after a while, and asks for pre-votes again.
The Raft library then ignores the votes of that election. And the slow voter's pre-vote, which needs no sync, overtook its real vote and began another term. So each election failed until the candidate's patience had outgrown the voter.

A late vote now resumes the election that it belongs to, and a voter gives its candidate no pre-vote while a write is under way.

| Longest gap, s | Before | After |
|---|---|---|
| The script on real processes, side by side | 14.5, 9.3, 15.2 | 6.0, 8.9, 6.1 |
| The rig, one voter dead and stalls of 1.5 s, twelve seeds, with the late vote alone | 6 to 14 | 6 to 8 |

**What is left.** The first silence still costs one election, since a leader cannot yet tell it from a cut. Of five voters, a resumed election has forgotten the votes that came in time.

**Cost.** For a few minutes after such a silence, a leader that is cut off keeps its signers' claims for up to 10 s, unless they hear of its successor.

**Tests.** `starved_followers_slow_the_commits_and_do_not_stop_them` and `a_vote_that_comes_after_the_next_pre_vote_has_begun_still_elects`.
